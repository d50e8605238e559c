package custody.cli.output;

import custody.cli.Text;
import picocli.CommandLine.Option;

/** The choice between an answer for people and one for programs. */
public final class Output {
  @Option(names = "--json", description = "Print JSON, for programs.")
  boolean json;

  public void show(Object value, Runnable forPeople) {
    if (json) {
      Json.print(value);
    } else {
      forPeople.run();
    }
  }

  public void say(Object value, String sentence) {
    show(value, () -> System.out.println(Text.printable(sentence)));
  }
}
