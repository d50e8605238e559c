package custody.core.standby;

import custody.api.CopyAnswer;
import custody.api.CopyCall;
import custody.api.CopyPositions;
import custody.api.Limits;
import custody.core.log.CheckStandby;
import custody.core.log.Command;
import custody.core.rows.StandbyRow;
import custody.core.term.Term;
import custody.core.zone.Copies;

/**
 * Finds out if a standby has lost copies that it acknowledged, as after a restore from a backup.
 */
final class LossCheck {
  private static final int EVERY_MS = 5000;

  private final Term term;
  private final Choices choices;
  private final Questions questions;
  private long checkAtMs = Long.MIN_VALUE;

  LossCheck(Term term, Choices choices, Questions questions) {
    this.term = term;
    this.choices = choices;
    this.questions = questions;
  }

  /** The standby's side. Only a leader that is current may answer. */
  CopyAnswer.Builder answer(CopyPositions asked) {
    Copies copies = term.state().copies();
    return CopyAnswer.newBuilder()
        .setKeptAll(
            asked.getPositionsCount() <= Limits.PAGE_ITEMS
                && asked.getPositionsList().stream()
                    .allMatch(it -> it.getSerial() <= copies.serialReachedBy(it.getLeader())));
  }

  void tick() {
    if (term.nowMs() >= checkAtMs) {
      checkAtMs = term.nowMs() + EVERY_MS;
      choices.named().forEach(this::check);
    }
  }

  private void check(String standby) {
    StandbyRow row = term.state().standbyPositions().of(standby);
    var finding = CheckStandby.newBuilder().setStandby(standby);
    if (row.getLost() && term.state().jobs().countHeldWithStandby(standby) == 0) {
      log(finding.setLost(false));
    } else if (row.getPositionsCount() > 0 && choices.problem(standby).isEmpty()) {
      var positions = CopyPositions.newBuilder().addAllPositions(row.getPositionsList());
      questions.askPeer(
          standby,
          CopyCall.newBuilder().setCheck(positions),
          answer -> {
            if (answer.hasKeptAll() && !answer.getKeptAll()) {
              term.host().note(standby + " has lost standby copies, so they are made again");
              log(finding.setLost(true));
            } else if (answer.getKeptAll() && row.getPositionsCount() > 1) {
              log(finding.setKept(positions));
            }
          });
    }
  }

  private void log(CheckStandby.Builder finding) {
    term.proposals().submit(Command.newBuilder().setCheckStandby(finding));
  }
}
