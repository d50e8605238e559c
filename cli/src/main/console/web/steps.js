// What a job's last steps were told and paid. Only an operator of its zone may read that.
import { badge, count, empty, panel, table, time, userText } from "./parts.js";

/** @type {Record<string, string>} */
const TONES = { instruction: "busy", payment: "good", skipped: "bad", waiting: "warn" };

/** @type {(rows: HistoryRow[] | string) => Element} */
export const stepsPanel = (rows) =>
  panel(
    "steps",
    "Steps",
    "the newest, and then the start of its inbox; custody job history has the rest",
    typeof rows === "string" || rows.length === 0
      ? empty(typeof rows === "string" ? rows : "It has taken no step.")
      : table(
          ["Event", ">Step", "Time", "Key or id", "From", "To", ">Amount", "Text", "Note"],
          rows.map(cells),
        ),
  );

/** @type {(row: HistoryRow) => Child[]} */
const cells = (row) => [
  badge(TONES[row.event] ?? "idle", [row.event, placeOf(row)].join(" ")),
  row.step > 0 && count(row.step),
  time(row.time_ms),
  userText(row.id),
  userText(row.from),
  userText(row.to),
  row.currency && userText(`${BigInt(row.amount).toLocaleString("en")} ${row.currency}`),
  userText(row.text),
  userText(row.note),
];

/**
 * A table knows each row by its first cell, so no two may be the same.
 * @type {(row: HistoryRow) => string}
 */
const placeOf = ({ event, step, number, id }) =>
  event === "payment" ? id.slice(id.indexOf("-") + 1) : count(number || step);
