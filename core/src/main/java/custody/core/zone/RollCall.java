package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.Member;
import custody.api.Site;
import custody.core.log.Presence;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * One replica's part in R15's check of roots. The leader names a size now and then, and each
 * replica tells all the others its root at that size.
 */
public final class RollCall {
  private final ZoneState state;
  private final Map<Integer, Presence> heard = new HashMap<>();

  public RollCall(ZoneState state) {
    this.state = state;
  }

  /** Forgets earlier rounds, and returns this replica's answer, for as much as it has applied. */
  public Presence begin(long asked) {
    // Another's answer can overtake the leader's question.
    heard.values().removeIf(presence -> presence.getSize() != asked);
    long size = Math.clamp(asked, 0, state.archive().tree().size());
    return Presence.newBuilder().setSize(size).setRoot(root(size)).build();
  }

  /** Throws {@link IllegalStateException} if a majority has another root than this replica. */
  public void hear(int replica, Presence presence) {
    heard.put(replica, presence);
    long size = presence.getSize();
    if (!Cosigning.isDue(state, size) || root(size).equals(presence.getRoot())) {
      return;
    }
    List<Integer> others =
        members().stream()
            .filter(member -> of(member).getRoot().equals(presence.getRoot()))
            .toList();
    if (others.size() > members().size() / 2) {
      throw new IllegalStateException(
          ("this replica's first %d records of %s differ from those of replicas %s, a majority;"
                  + " keep its data directory as evidence, and start it with an empty one")
              .formatted(
                  size,
                  state.name(),
                  others.stream().map(String::valueOf).collect(Collectors.joining(", "))));
    }
  }

  private Presence of(int replica) {
    return heard.getOrDefault(replica, Presence.getDefaultInstance());
  }

  private List<Integer> members() {
    Site own =
        Objects.requireNonNullElse(state.trust().site(state.name()), Site.getDefaultInstance());
    return own.getReplicasList().stream().map(Member::getNumber).toList();
  }

  private ByteString root(long size) {
    return state.archive().tree().root(size);
  }
}
