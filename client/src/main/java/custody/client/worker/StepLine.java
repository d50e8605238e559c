package custody.client.worker;

/** The sink may refuse or hold back the steps of one line, so each has limits of its own. */
enum StepLine {
  ARRIVALS,
  PERIODIC,
  /** Those whose last write heard NOT_YET, which may go on for as long as a zone is down. */
  AWAITING;

  static StepLine of(RunningJob run) {
    return run.notYetWaitMs > 0 ? AWAITING : run.arriving ? ARRIVALS : PERIODIC;
  }
}
