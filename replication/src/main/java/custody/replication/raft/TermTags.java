package custody.replication.raft;

import custody.replication.proto.Append;
import java.util.Map;
import java.util.TreeMap;

/**
 * Raft takes two entries of one term and index to be the same, since a term has one leader. A
 * majority that was restored or emptied can elect a second. So each leader tags its term with a
 * random number, and followers compare the tags.
 */
final class TermTags {
  private static final int FORMAT = 6;
  private static final int MOST_KEPT = 64;

  private final StableStore store;
  private final int own;

  TermTags(StableStore store, int own) {
    this.store = store;
    this.own = own;
  }

  /** As leader, gives the tags of the terms that the follower's log will be matched by. */
  void tell(Append.Builder append) {
    long term = store.state().getTerm();
    if (store.state().getVersion() >= FORMAT && !known().containsKey(term)) {
      keep(Map.of(term, own));
    }
    known()
        .forEach((tagged, tag) -> {
          if (tagged >= append.getPrevious().getTerm()) {
            append.putTermTags(tagged, tag);
          }
        });
  }

  /** Keeps the leader's tags. Returns false, and keeps none, if a term has had two leaders. */
  boolean adopt(Append append) {
    Map<Long, Integer> told = append.getTermTagsMap();
    boolean hasNews = false;
    for (Map.Entry<Long, Integer> tag : told.entrySet()) {
      Integer kept = known().get(tag.getKey());
      if (kept != null && !kept.equals(tag.getValue())) {
        return false;
      }
      hasNews |= kept == null;
    }
    if (hasNews) {
      keep(told);
    }
    return true;
  }

  private Map<Long, Integer> known() {
    return store.state().getTermTagsMap();
  }

  private void keep(Map<Long, Integer> more) {
    var tags = new TreeMap<>(known());
    tags.putAll(more);
    while (tags.size() > MOST_KEPT) {
      tags.pollFirstEntry();
    }
    if (!tags.equals(known())) {
      store.save(store.state().toBuilder().clearTermTags().putAllTermTags(tags).build());
    }
  }
}
