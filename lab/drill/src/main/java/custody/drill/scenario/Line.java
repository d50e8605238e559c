package custody.drill.scenario;

/**
 * One line of a scenario.
 *
 * @param number its place in the file, from 1
 * @param atMs when it is issued, after set-up; {@link #SET_UP} if it is part of that
 */
public record Line(int number, double atMs, Op op) {
  public static final double SET_UP = -1;

  public boolean isTimed() {
    return atMs >= 0;
  }

  public long atUs() {
    return Math.round(atMs * 1000);
  }
}
