package custody.cli.evidence;

import picocli.CommandLine.Command;

/** The questions that a live federation's history answers. */
@Command(
    name = "lineage",
    description = "Show or export jobs' signed histories, and ask where jobs were.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ShowCommand.class,
      ExportCommand.class,
      WhereCommand.class,
      VisitsCommand.class,
      DeparturesCommand.class
    })
public final class LineageCommand {}
