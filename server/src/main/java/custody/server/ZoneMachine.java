package custody.server;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import custody.api.Federation;
import custody.core.Committed;
import custody.core.Host;
import custody.core.KnownSites;
import custody.core.Leader;
import custody.core.Setting;
import custody.core.Store;
import custody.core.leader.ZoneLeader;
import custody.core.log.Presence;
import custody.core.log.Signing;
import custody.core.term.ComparedShards;
import custody.core.zone.Changes;
import custody.core.zone.RollCall;
import custody.core.zone.ZoneState;
import custody.transport.Dialer;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A zone: its state, its signing key and, while it leads, its streams to other sites. */
final class ZoneMachine implements Machine {

  private final String name;
  private final Federation federation;
  private final String foundingRoster;
  private final Map<Setting, Integer> settings;
  private final Dialer dialer;
  private final Cosigners cosigners;
  private final Siblings siblings;
  private final LongConsumer onJobBytes;
  private final ComparedShards compared = new ComparedShards();

  private @Nullable SiteStreams streams;
  private volatile @Nullable ZoneState state;
  private @Nullable RollCall rollCall;
  private @Nullable ZoneWiring wiring;

  ZoneMachine(
      String name,
      Federation federation,
      String foundingRoster,
      Map<Setting, Integer> settings,
      Dialer dialer,
      Notary notary,
      Siblings siblings,
      LongConsumer onJobBytes) {
    this.name = name;
    this.federation = federation;
    this.foundingRoster = foundingRoster;
    this.settings = settings;
    this.dialer = dialer;
    this.cosigners = new Cosigners(notary, siblings);
    this.siblings = siblings;
    this.onJobBytes = onJobBytes;
  }

  /** Only while this replica leads. */
  ZoneWiring wiring() {
    return requireNonNull(wiring);
  }

  @Override
  public void load(Store store) {
    state = new ZoneState(name, store, new SecureRandom().nextLong());
    rollCall = new RollCall(state);
  }

  @Override
  public KnownSites trust() {
    return requireNonNull(state).trust();
  }

  @Override
  public void readAhead(Committed entry) {
    ZoneState loaded = state;
    if (loaded != null) {
      loaded.readAhead(entry);
    }
  }

  @Override
  public void follow(Committed entry) {
    requireNonNull(state).apply(entry, Changes.IGNORED);
  }

  @Override
  public Leader lead(long term, Host host, Executor loop) {
    ZoneState led = requireNonNull(state);
    wiring =
        new ZoneWiring(
            host,
            loop,
            dialer.directory(),
            streams(),
            siblings,
            cosigners,
            compared,
            own -> new ZoneLeader(term, led, federation, foundingRoster, settings, own));
    streams().handTo(wiring.leader(), loop);
    return wiring.leader();
  }

  @Override
  public void onDeposed() {
    streams().close();
    streams = null;
    wiring = null;
    cosigners.onDeposed();
  }

  @Override
  public void onApplied() {
    cosigners.onApplied(requireNonNull(state));
    onJobBytes.accept(requireNonNull(state).jobs().activeBytes());
  }

  private SiteStreams streams() {
    if (streams == null) {
      streams = new SiteStreams(dialer, siblings);
    }
    return streams;
  }

  @Override
  public void onMessage(int from, ByteString message) {
    Signing signing;
    try {
      signing = Signing.parseFrom(message);
    } catch (InvalidProtocolBufferException _) {
      return;
    }
    if (signing.hasPeerLeaders()) {
      streams().keepReady(signing.getPeerLeaders());
    } else if (signing.hasRollCall()) {
      cosigners.onLedBy(from);
      compared.addAll(signing.getComparedShards(), signing.getComparedZonesList());
      Presence own = requireNonNull(rollCall).begin(signing.getRollCall());
      siblings.tellAll(Signing.newBuilder().setPresence(own).build());
    } else if (signing.hasPresence()) {
      requireNonNull(rollCall).hear(from, signing.getPresence());
    } else if (!signing.hasCosignature()) {
      cosigners.onAsked(from, signing.getSize(), requireNonNull(state));
    } else if (wiring != null) {
      cosigners.onSigned(from, signing);
      wiring.leader().onCosignature(signing.getSize(), signing.getCosignature());
    }
  }
}
