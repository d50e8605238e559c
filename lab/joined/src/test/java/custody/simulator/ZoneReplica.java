package custody.simulator;

import custody.core.Committed;
import custody.core.MemoryStore;
import custody.core.log.Entry;
import custody.core.term.ComparedShards;
import custody.core.zone.Changes;
import custody.core.zone.Cosigning;
import custody.core.zone.ZoneState;
import custody.lineage.NoteSigner;
import custody.replication.raft.TimedGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A replica of a real zone. It plays the part of the server's {@code ZoneMachine}. */
final class ZoneReplica extends Replica<ZoneTerm> {
  private record Question(Leading asker, int leader, long size) {}

  private final ReplicatedZone site;
  private final ComparedShards compared = new ComparedShards();

  /** Roots that it is to sign, once it has applied enough. */
  private final List<Question> questions = new ArrayList<>();

  private ZoneState state;
  private boolean hasHeardALeader;

  ZoneReplica(ReplicatedZone site, int number) {
    super(site, number);
    this.site = site;
    this.state = new ZoneState(site.name, new MemoryStore());
  }

  @Override
  void open(MemoryStore rows) {
    state = new ZoneState(site.name, rows);
  }

  @Override
  void follow(Committed entry) {
    state.readAhead(entry);
    state.apply(entry, Changes.IGNORED);
  }

  @Override
  void onApplied() {
    List<Question> due = questions.stream().filter(it -> Cosigning.isDue(state, it.size)).toList();
    questions.removeAll(due);
    due.forEach(this::sign);
  }

  private void sign(Question question) {
    NoteSigner key = site.zone.keys.signer(state.roster().version(), number - 1);
    Cosigning cosigning = Cosigning.of(state, question.size, List.of(key));
    if (cosigning != null) {
      Leading asker = question.asker;
      site.tell(
          number,
          question.leader,
          _ ->
              asker
                  .loop()
                  .run(() -> asker.leader().onCosignature(question.size, cosigning.sign())));
    }
  }

  private void onAsked(Question question) {
    questions.add(question);
    onApplied();
  }

  private void onRollCall(ZoneReplica leader, long comparedBits, List<String> comparedZones) {
    hasHeardALeader |= !equals(leader);
    compared.addAll(comparedBits, comparedZones);
  }

  boolean hasHeardALeader() {
    return hasHeardALeader;
  }

  @Override
  boolean isWarm() {
    return compared.has(0);
  }

  @Override
  public boolean isCondemned() {
    return false;
  }

  @Override
  ZoneTerm lead(long inTerm) {
    return new Leading(inTerm);
  }

  private final class Leading extends ZoneTerm {
    Leading(long term) {
      super(site.world, site.zone, state, term);
    }

    @Override
    public void propose(Entry entry) {
      ZoneReplica.this.propose(entry);
    }

    @Override
    public void afterConfirmation(Runnable action) {
      ZoneReplica.this.afterConfirmation(this, action);
    }

    @Override
    public void afterBarrier(Runnable action) {
      ZoneReplica.this.afterBarrier(this, action);
    }

    @Override
    public ComparedShards comparedShards() {
      return compared;
    }

    @Override
    public void askForSignatures(long size) {
      var question = new Question(this, ZoneReplica.this.number, size);
      tellAll(replica -> replica.onAsked(question));
    }

    @Override
    public void callRoll(long size) {
      long bits = compared.bits();
      List<String> zones = compared.zones();
      tellAll(replica -> replica.onRollCall(ZoneReplica.this, bits, zones));
    }

    private void tellAll(Consumer<ZoneReplica> message) {
      TimedGroup.NUMBERS.forEach(to -> site.tell(ZoneReplica.this.number, to, message));
    }
  }
}
