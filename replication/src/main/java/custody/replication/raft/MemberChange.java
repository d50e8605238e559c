package custody.replication.raft;

import static java.util.Comparator.comparing;

import custody.replication.proto.Member;
import custody.replication.proto.Membership;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Reaches a set of voters one member at a time. Each newcomer answers, learns, then votes; only
 * then do the others go, the suspended and the silent first. A leader that must go hands over, and
 * the next one finishes.
 */
final class MemberChange {
  /** In election timeouts. */
  private static final int PATIENCE = 60;

  final Set<Member> target;

  private final Node node;
  private final Leadership leadership;
  private final CompletableFuture<Void> done;
  private final Set<Member> answered = new HashSet<>();
  private int waitedTicks;
  private long catchUpIndex;

  MemberChange(Node node, Leadership leadership, Set<Member> target, CompletableFuture<Void> done) {
    this.node = node;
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

  void giveWay() {
    fail("a newer change took its place");
  }

  void onAnswer(Member member) {
    answered.add(member);
  }

  /** Surveys wait for a learner, so a newcomer becomes one only once it is known to be up. */
  void tick() {
    List<Member> members = Entries.all(node.membership());
    for (Member member : target) {
      if (!isOver() && !members.contains(member) && !answered.contains(member)) {
        node.probe(member);
        if (waitedTicks >= PATIENCE * leadership.electionTicks) {
          giveUpOn(member);
        }
      }
    }
    waitedTicks++;
  }

  void advance() {
    Membership now = node.membership();
    Optional<Member> newcomer =
        target.stream().filter(member -> !now.getVotersList().contains(member)).findFirst();
    if (isReached(now)) {
      done.complete(null);
    } else if (now.getLearnersCount() > 0) {
      promote(now, now.getLearners(0));
    } else if (newcomer.isPresent()) {
      newcomer.filter(answered::contains).ifPresent(it -> step(now.toBuilder().addLearners(it)));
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
      giveUpOn(learner);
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
        .min(
            comparing((Member voter) -> !node.isCutOff(voter)).thenComparing(leadership::isInTouch))
        .ifPresentOrElse(
            voter -> step(Suspensions.without(now, voter).removeVoters(voters.indexOf(voter))),
            leadership::leave);
  }

  private void step(Membership.Builder next) {
    catchUpIndex = node.log.last().getIndex() + 1;
    leadership.reconfigure(next);
  }

  private void giveUpOn(Member newcomer) {
    fail(describe(newcomer) + " does not answer; start it, then ask again");
  }

  private void fail(String reason) {
    done.completeExceptionally(new IllegalStateException(reason));
  }

  private static String describe(Member member) {
    return "replica " + member.getNumber() + " at " + member.getAddress();
  }
}
