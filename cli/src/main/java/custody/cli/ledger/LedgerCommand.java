package custody.cli.ledger;

import picocli.CommandLine.Command;

/** {@code custody ledger}. */
@Command(
    name = "ledger",
    description = "Back the sink up, recover it, and archive old payments.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      InitOffsiteCommand.class,
      BackupCommand.class,
      CheckBackupCommand.class,
      CheckDatabaseCommand.class,
      RecoverCommand.class,
      InDoubtCommand.class,
      ResolveCommand.Release.class,
      ResolveCommand.Settle.class,
      InitArchiveCommand.class,
      ArchiveCommand.class
    })
public final class LedgerCommand {}
