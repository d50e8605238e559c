package custody.cli.ledger;

import picocli.CommandLine.Command;

/** {@code custody ledger}. */
@Command(
    name = "ledger",
    description = "Move old payments off the sink's disks.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = ArchiveCommand.class)
public final class LedgerCommand {}
