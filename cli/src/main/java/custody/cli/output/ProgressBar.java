package custody.cli.output;

import custody.cli.Text;
import java.util.concurrent.TimeUnit;

/**
 * A progress bar on standard error: redrawn in place on a terminal, a line now and then in a log.
 * Thread-safe.
 */
public final class ProgressBar implements AutoCloseable {
  private static final int WIDTH = 30;
  private static final long REDRAW_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Style.TERMINAL ? 80 : 2000);

  private final String label;
  private final long startNanos = System.nanoTime();
  private long drawnNanos = startNanos;
  private boolean drawn;
  private long done;
  private long total;
  private String note = "";

  public ProgressBar(String label, long total) {
    this.label = Text.printable(label);
    this.total = total;
  }

  public synchronized void advance() {
    update(done + 1, total, note);
  }

  public synchronized void update(long done, long total, String note) {
    this.done = done;
    this.total = total;
    this.note = note;
    if (System.nanoTime() - drawnNanos >= REDRAW_NANOS) {
      draw();
    }
  }

  private void draw() {
    drawnNanos = System.nanoTime();
    drawn = true;
    int filled = total == 0 ? 0 : (int) Math.min(WIDTH, done * WIDTH / total);
    String line =
        "%s %s%s %s of %s  %s  %s"
            .formatted(
                label,
                Style.GREEN.on("█".repeat(filled)),
                Style.FAINT.on("░".repeat(WIDTH - filled)),
                Text.number(done),
                Text.number(total),
                Text.duration(TimeUnit.NANOSECONDS.toMillis(drawnNanos - startNanos)),
                Text.printable(note))
            .stripTrailing();
    System.err.print(Style.TERMINAL ? "\r" + line + "\u001b[K" : line + "\n");
  }

  /** Work that ended before the first drawing leaves no trace. */
  @Override
  public synchronized void close() {
    if (drawn) {
      draw();
      System.err.print(Style.TERMINAL ? "\n" : "");
    }
  }
}
