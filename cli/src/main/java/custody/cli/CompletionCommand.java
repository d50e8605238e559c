package custody.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(
    name = "completion",
    description = "Print the script that completes commands in bash and zsh.",
    footer = "%nFor this shell: source <(custody completion)")
final class CompletionCommand implements Runnable {
  @Override
  public void run() {
    System.out.print(AutoComplete.bash("custody", Main.withEveryCommand()));
  }
}
