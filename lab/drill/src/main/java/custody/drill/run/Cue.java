package custody.drill.run;

/**
 * Why and when a call is made.
 *
 * @param line the scenario's line, or 0 for the drill's own calls
 * @param dueUs what its latency counts from
 */
record Cue(int line, long dueUs) {
  static Cue now(int line) {
    return new Cue(line, Clock.nowUs());
  }
}
