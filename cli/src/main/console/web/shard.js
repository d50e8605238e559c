// The panels that only the sink, or a shard of it, has.
import { html } from "./dom.js";
import { percentile } from "./histogram.js";
import { count, duration, empty, facts, panel, time } from "./parts.js";

/** @type {(sink: SinkInfo, lateness: Histogram | undefined) => Child} */
export const shardPanels = (sink, lateness) => [
  panel("ledger", "Ledger", "", ledger(sink)),
  panel(
    "lateness",
    "Lateness",
    "of steps paid in the last minute, while this page was open",
    facts({
      p50: percentile(lateness, 0.5),
      p99: percentile(lateness, 0.99),
      Worst: percentile(lateness, 1),
    }),
  ),
  panel("offsite", "Off-site log", "", offsite(sink.offsite)),
];

/** @type {(sink: SinkInfo) => Element} */
const ledger = (sink) =>
  facts({
    Jobs: count(sink.jobs),
    Payments: count(sink.payments),
    "In the database": sink.database && count(sink.database.sequence),
    Delivered: sink.delivery && [
      count(sink.delivery.through),
      html("small", {}, behind(sink.delivery)),
    ],
    "Stale writes rejected": count(sink.stale_rejected),
    "Forks refused": count(sink.forks_refused),
    "Steps in doubt": sink.recovery && count(sink.recovery.steps_in_doubt),
  });

/** @type {(delivery: NonNullable<SinkInfo["delivery"]>) => string} */
const behind = ({ lag_ms, delayed_jobs }) =>
  `${duration(lag_ms)} behind${Number(delayed_jobs) > 0 ? `; delayed jobs: ${count(delayed_jobs)}` : ""}`;

/** @type {(log: Offsite | undefined) => Element} */
function offsite(log) {
  if (!log) return empty("It has no off-site log to be recovered from.");
  if (!log.begun) {
    return empty(
      "The log protects nothing yet. It begins once the shard is finalized, serves and can read it.",
    );
  }
  const backupMs = Number(log.backup_time_ms);
  return facts({
    Lag: duration(log.lag_ms),
    "Payments shipped": count(log.sequence),
    "Newest backup": backupMs
      ? [`${duration(log.backup_age_ms)} old`, html("small", {}, `${time(backupMs)}UTC`)]
      : "none yet",
  });
}
