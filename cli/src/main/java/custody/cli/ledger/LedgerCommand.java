package custody.cli.ledger;

import picocli.CommandLine.Command;

/** {@code custody ledger}. */
@Command(
    name = "ledger",
    description = "Set up the sink's off-site log, and archive old payments.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {InitOffsiteCommand.class, ArchiveCommand.class})
public final class LedgerCommand {}
