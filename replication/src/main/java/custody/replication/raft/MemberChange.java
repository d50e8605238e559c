package custody.replication.raft;

import static java.util.Comparator.comparing;

import custody.replication.proto.Member;
import custody.replication.proto.Membership;
import io.microraft.RaftNode;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Reaches a set of voters one member at a time. Each newcomer learns, then votes; only then do the
 * others go, the silent first. A leader that must go hands over, and the next one finishes.
 */
final class MemberChange {
  /** In election timeouts. */
  private static final int PATIENCE = 60;

  private final Node node;
  private final RaftNode library;
  private final Leadership leadership;
  private final Set<Member> target;
  private final CompletableFuture<Void> done;
  private boolean stepping;
  private long catchUpIndex;

  MemberChange(
      Node node,
      RaftNode library,
      Leadership leadership,
      Set<Member> target,
      CompletableFuture<Void> done) {
    this.node = node;
    this.library = library;
    this.leadership = leadership;
    this.target = target;
    this.done = done;
    catchUpIndex = node.committed();
  }

  boolean isOver() {
    return done.isDone();
  }

  void abandon() {
    fail("the leader changed; ask the new one");
  }

  void advance() {
    Membership now = node.membership();
    if (isOver() || stepping || now.getIndex() > node.committed()) {
      return;
    }
    Optional<Member> newcomer =
        target.stream().filter(member -> !now.getVotersList().contains(member)).findFirst();
    if (isReached(now)) {
      done.complete(null);
    } else if (now.getLearnersCount() > 0) {
      promote(now, now.getLearners(0));
    } else if (newcomer.isPresent()) {
      step(now.toBuilder().addLearners(newcomer.get()));
    } else {
      removeOne(now);
    }
  }

  private boolean isReached(Membership membership) {
    return membership.getLearnersCount() == 0
        && target.equals(Set.copyOf(membership.getVotersList()));
  }

  private void promote(Membership now, Member learner) {
    Membership.Builder without = now.toBuilder().removeLearners(0);
    if (!target.contains(learner)) {
      step(without);
    } else if (leadership.silence(learner) > PATIENCE) {
      step(without);
      fail(describe(learner) + " does not answer; start it, then ask again");
    } else if (leadership.stored(learner) >= catchUpIndex && leadership.isInTouch(learner)) {
      step(without.addVoters(learner));
    }
  }

  private void removeOne(Membership now) {
    List<Member> voters = now.getVotersList();
    List<Member> silent = target.stream().filter(member -> !leadership.isInTouch(member)).toList();
    if (2 * silent.size() >= target.size()) {
      fail(describe(silent.getFirst()) + " does not answer, and the group would need it");
      return;
    }
    // A leader's removal of itself, if interrupted, could leave nobody able to win an election.
    voters.stream()
        .filter(voter -> !target.contains(voter) && !voter.equals(node.self))
        .min(comparing(leadership::isInTouch))
        .ifPresentOrElse(
            voter -> step(now.toBuilder().removeVoters(voters.indexOf(voter))), leadership::leave);
  }

  /**
   * The library's changeMembership would not move the vacant seat, or take back a removed member.
   */
  private void step(Membership.Builder next) {
    stepping = true;
    catchUpIndex = node.log.last().getIndex() + 1;
    var _ =
        library
            .replicate(Entries.change(next.build()))
            .whenComplete((_, refusal) -> {
              stepping = false;
              if (refusal != null) {
                fail("the change was interrupted; ask the leader again (" + refusal + ")");
              }
            });
  }

  private void fail(String reason) {
    done.completeExceptionally(new IllegalStateException(reason));
  }

  private static String describe(Member member) {
    return "replica " + member.getNumber() + " at " + member.getAddress();
  }
}
