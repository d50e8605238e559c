# One place decides whether something was refused

## The problem

"Refused" and exit code 2 promise that nothing changed. Most operations make several calls, and the last can be refused after an earlier one took effect. Three callers had a patch for that. Pauses, upgrades, skips, takeovers, descriptions and every command had none.

## The rule

`Changes` counts what an operation may have changed. The client adds to it as it sends any call for which `Calls.changes` holds, and takes that back only on a sure "nothing changed". `KeyFiles` adds to it as a file's content changes.
`Operation.run` turns a refusal into "unanswered" if the count is above 0. `Main` does the same for a command, and gives 3 for 2, or for a site's refusal. Servers keep their 2, which tells a service manager not to restart them.

In a zone, only instructions are sent to the sink again. Each counts its copies, and only an acceptance speaks for those that were lost.

## Options

| Option | Result |
| --- | --- |
| A patch in each operation | It is what there was. With the count turned off, `RefusalsTest` finds false refusals after 15 kinds of change |
| An object that each operation passes to its calls | Explicit, but a call that goes around it is not counted, and key files are written five layers down |
| One count for each client | Right for a command, and wrong for a program that shares its client |
| **A scoped value, and the one that was current when the client was made** | Chosen. A new operation is covered by `inBackground`. A command's calls are counted on any thread. An operation that starts threads must pass the count on, as `Takeover` does |
| The sink answers a retired job's known keys | Better for one case, since the caller would hear its numbers. It changes how an entry applies, and leaves stranded jobs and lost zones |

## Cost

More failures are "unanswered", and more commands exit with 3. An empty reply to a send, a pause or a skip counts as a possible change, since its zone may have lost the sink's answer.
