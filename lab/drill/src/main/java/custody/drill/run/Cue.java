package custody.drill.run;

/**
 * Why and when a call is made.
 *
 * @param line the scenario's line, or 0 for the drill's own calls
 * @param dueUs what its latency counts from
 * @param firstDelayMs for the record of a job that is created with a due time; otherwise 0
 */
record Cue(int line, long dueUs, long firstDelayMs) {
  Cue(int line, long dueUs) {
    this(line, dueUs, 0);
  }

  static Cue now(int line) {
    return new Cue(line, Clock.nowUs());
  }
}
