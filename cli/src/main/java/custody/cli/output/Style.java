package custody.cli.output;

import java.io.Console;

/** Emphasis, where a person is watching and has not set NO_COLOR. */
public enum Style {
  BOLD(1),
  FAINT(2),
  RED(31),
  GREEN(32),
  CYAN(36);

  static final boolean TERMINAL = isTerminal();

  private final int code;

  Style(int code) {
    this.code = code;
  }

  public String on(String text) {
    return TERMINAL && System.getenv("NO_COLOR") == null
        ? "\u001b[" + code + "m" + text + "\u001b[0m"
        : text;
  }

  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again when there is no terminal.
  private static boolean isTerminal() {
    Console console = System.console();
    return console != null && console.isTerminal() && !"dumb".equals(System.getenv("TERM"));
  }
}
