# drain-id-undo-is-refused

**Found by** `DrainIT.aDrainsListOfJobsUndoesItOnceTheZoneIsOpen`, after `drain undo` was added. No release had it.

**How it showed.** `custody drain z02 --id undo` failed, though 0.3.1 takes it.

**Cause.** By default, picocli refuses an option's value that is also the name of a subcommand.

**Fix.** Every command now allows such values.
