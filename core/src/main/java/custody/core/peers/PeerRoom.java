package custody.core.peers;

import custody.api.Code;
import custody.api.Pong;
import custody.api.Room;
import custody.api.SpareRoom;
import custody.core.term.RestoreCheck;
import custody.core.zone.AcceptedCode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What another zone can still take: what it last said, less what has been sent since. */
public final class PeerRoom {
  private static final long MOST_BYTES = 1L << 48;

  private static final long STALE_BYTES = 1 << 20;

  /** A leader of 0.5.0 offers no worker's room once it is full, and says no more. */
  private static final SpareRoom UNSAID =
      SpareRoom.newBuilder()
          .setJobs(MOST_BYTES)
          .setDiskBytes(MOST_BYTES)
          .setReplacementBytes(MOST_BYTES)
          .build();

  private final AcceptedCode ownCode;
  private List<Code> code = List.of();
  private @Nullable List<Room> rooms;
  private SpareRoom spare = UNSAID;
  private boolean inDoubt = true;
  private boolean cannotSign;
  private boolean congested;
  private boolean restored;
  private long uncomparedShards;
  private long unpayableShards;
  private Map<String, Long> unpayableKinds = Map.of();
  private Map<String, Long> soundRoom = Map.of();
  private Set<String> kindsToTest = Set.of();
  private long onTheWayBytes;
  private long spentBytes;

  PeerRoom(AcceptedCode ownCode) {
    this.ownCode = ownCode;
  }

  /** Jobs that still have no verdict may be counted twice, which errs on the safe side. */
  void onHeard(Pong pong) {
    rooms = pong.getRoomsList();
    spare = pong.hasSpare() ? pong.getSpare() : UNSAID;
    code = pong.getBuildsCount() > 0 ? pong.getBuildsList() : pong.getCodeList();
    inDoubt = pong.getRoomInDoubt();
    cannotSign = pong.getCannotSign();
    congested = pong.getCongested();
    restored = pong.getRestored();
    uncomparedShards = pong.getShardsUncompared();
    unpayableShards = pong.getShardsUnpayable();
    unpayableKinds = pong.getKindsUnpayableMap();
    soundRoom = pong.getSoundRoomMap();
    kindsToTest = Set.copyOf(pong.getKindsToTestList());
    spentBytes = onTheWayBytes;
  }

  public void onSent(long footprint) {
    onTheWayBytes += footprint;
    spentBytes += footprint;
  }

  /** The footprints of the jobs that have been sent, and have no verdict. */
  public long onTheWayBytes() {
    return onTheWayBytes;
  }

  /** Undoes {@link #onSent}, for a job that has not been sealed. */
  public void onWithdrawn(long footprint) {
    onSent(-footprint);
  }

  public void onDecided(long footprint) {
    onTheWayBytes -= footprint;
  }

  /** Whether it has told this leader anything of its workers. Until then it has no room. */
  public boolean isHeard() {
    return rooms != null;
  }

  /** Whether it may have more room than it has said, so that a job which does not fit waits. */
  public boolean isInDoubt() {
    return inDoubt;
  }

  /** Whether it is worth asking again. */
  boolean isStale() {
    return inDoubt
        || congested
        || cannotSign
        || uncomparedShards != 0
        || unpayableShards != 0
        || !unpayableKinds.isEmpty()
        || spentBytes > STALE_BYTES;
  }

  /** A bit for each shard of the sink that none of its workers reaches. */
  public long unpayableShards() {
    return unpayableShards;
  }

  /** The same, of its workers that have this kind. */
  public long unpayableShards(String kind) {
    return unpayableShards | unpayableKinds.getOrDefault(kind, 0L);
  }

  /** Whether it gives no verdict on that shard's jobs for now. */
  public boolean hasNotCompared(int shard) {
    return (uncomparedShards >> shard & 1) != 0;
  }

  /** Past so many bytes, jobs of the kind would go to a worker that may not run them. */
  public long soundBytes(String kind) {
    Long bytes = soundRoom.get(kind);
    return bytes == null ? MOST_BYTES : Math.clamp(bytes, 0, MOST_BYTES) - spentBytes;
  }

  /** Whether each of its workers that has the kind has shown that it can run it. */
  public boolean hasProved(String kind) {
    return !soundRoom.containsKey(kind);
  }

  /** Whether one job more would show whether another worker can. */
  public boolean wantsCanary(String kind) {
    return kindsToTest.contains(kind);
  }

  /** Whether its Admits are queuing for the sink. */
  public boolean isCongested() {
    return congested;
  }

  public boolean cannotSign() {
    return cannotSign;
  }

  /** Whether it says that it was restored from a backup, and so gives no verdict. */
  public boolean isRestored() {
    return restored;
  }

  /** Z2: a bit for each shard whose jobs it cannot judge yet, after its cold start. */
  public long uncomparedShards() {
    return uncomparedShards;
  }

  boolean withholdsAdvert() {
    return uncomparedShards == RestoreCheck.NOTHING_COMPARED;
  }

  public boolean hasNoWorker() {
    return rooms != null && rooms.isEmpty();
  }

  /** Whether it has said that a worker has this kind. */
  public boolean runs(String kind) {
    for (Room room : rooms == null ? List.<Room>of() : rooms) {
      if (takes(room, kind)) {
        return true;
      }
    }
    return false;
  }

  /** Whether it has said that it has workers, and that none has this kind. */
  public boolean lacks(String kind) {
    return rooms != null && !rooms.isEmpty() && !runs(kind);
  }

  /** A name that is the same for kinds which have the same workers, and so share their room. */
  public String roomName(String kind) {
    for (Room room : rooms == null ? List.<Room>of() : rooms) {
      if (takes(room, kind)) {
        return room.getKinds(0);
      }
    }
    return "";
  }

  public long freeBytes(String kind) {
    if (rooms == null) {
      return 0;
    }
    long bytes = 0;
    for (Room room : rooms) {
      if (takes(room, kind)) {
        bytes = Math.min(MOST_BYTES, bytes + Math.clamp(room.getFreeBytes(), 0, MOST_BYTES));
      }
    }
    return Math.max(0, bytes - spentBytes);
  }

  /** How many more jobs its replicas can hold, if they already have the states. */
  public long spareJobs() {
    return Math.clamp(spare.getJobs(), 0, MOST_BYTES);
  }

  /** What its replicas' disks can still take of new jobs and copies. */
  public long spareDiskBytes() {
    return Math.clamp(spare.getDiskBytes(), 0, MOST_BYTES) - spentBytes;
  }

  /** The same, of states that take the place of its copies. */
  public long replacementBytes() {
    return Math.clamp(spare.getReplacementBytes(), 0, MOST_BYTES) - spentBytes;
  }

  /** J4: the code that this zone accepts and that one does not, worded to follow its name. */
  public Optional<String> lackOfCode(String kind) {
    return ownCode.lackOf(kind, code);
  }

  private boolean takes(Room room, String kind) {
    return room.getKindsList().contains(kind) && lackOfCode(kind).isEmpty();
  }
}
