package custody.cli.zone;

import static custody.client.CustodyClient.await;

import custody.api.Policy;
import custody.cli.ConnectionOptions;
import custody.cli.Sites;
import custody.cli.output.Output;
import custody.cli.output.Table;
import custody.client.CustodyClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code custody policy}. */
@Command(
    name = "policy",
    description = "Show or change what may enter, leave and stay in a zone.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = SetPolicyCommand.class)
public final class PolicyCommand {
  @Command(name = "show", description = "Show a zone's rules.")
  void show(
      @Parameters(paramLabel = "ZONE", description = "The zone.") String zone,
      @Mixin ConnectionOptions connection,
      @Mixin Output output) {
    try (CustodyClient client = connection.open()) {
      Policy policy = await(client.zone(Sites.zone(client.directory(), zone)).policy());
      output.show(policy, () -> describe(policy).print());
    }
  }

  static Table describe(Policy policy) {
    var table = new Table();
    table.add("Version", policy.getVersion());
    table.add("Enter", orAny(policy.getEnter()));
    table.add("Leave", orAny(policy.getLeave()));
    table.add("Stay", orAny(policy.getStay()));
    table.addIfSet("Set by", policy.getRequestedBy());
    return table;
  }

  private static String orAny(String rule) {
    return rule.isEmpty() ? "(any job)" : rule;
  }
}
