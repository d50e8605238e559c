// The words, links and boxes that every page uses.
import { html } from "./dom.js";

const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

/** @type {(value: number | Count) => string} */
export const count = (value) => WHOLE.format(Number(value));

/** @type {(value: number | Count) => string} */
export function duration(value) {
  const ms = Number(value);
  if (ms < 1000) return `${count(ms)} ms`;
  if (ms < 120_000) return `${(ms / 1000).toFixed(1)} s`;
  return ms < 7_200_000 ? `${count(ms / 60_000)} min` : `${(ms / 3_600_000).toFixed(1)} h`;
}

/** @type {(ms: number) => string} */
export function time(ms) {
  const date = new Date(ms);
  // A zone can write any time that it likes, even one that no calendar has.
  return Number.isNaN(date.getTime()) ? "?" : date.toISOString().replace(/[TZ]/g, " ");
}

/** @type {(ms: number | undefined) => string} */
export const latency = (ms) => (ms ? duration(ms) : "–");

/** @type {(value: Count) => string} */
export function bytes(value) {
  const mib = Number(value) / 2 ** 20;
  return mib < 10_240 ? `${count(mib)} MiB` : `${count(mib / 1024)} GiB`;
}

/**
 * Sets what is between backticks as code.
 * @type {(text: string) => Child}
 */
export const prose = (text) =>
  text.split("`").map((part, i) => (i % 2 ? html("code", {}, part) : part));

/** @type {(values: (number | Count | undefined)[]) => number} */
export const sum = (values) => values.map((it) => Number(it ?? 0)).reduce((a, b) => a + b, 0);

/** @type {(query: Record<string, string>) => string} */
export const route = (query) => `#${new URLSearchParams(query).toString()}`;

/** @type {(site: string) => Element} */
export const siteLink = (site) => html("a", { href: route({ site }) }, site);

/** @type {(job: string) => Element} */
export const jobLink = (job) => html("a", { href: route({ job }), dir: "auto" }, job);

/**
 * The first jobs of a list that has `total` in all.
 * @type {(heading: string, first: string[], total: number) => Element}
 */
export const jobLinks = (heading, first, total) =>
  html(
    "div",
    { class: "left" },
    html("small", {}, heading),
    first.map(jobLink),
    total > first.length && `and ${count(total - first.length)} more`,
  );

/** @type {(tone: string, text: string) => Element} */
export const badge = (tone, text) => html("span", { class: `badge ${tone}` }, text);

/** @type {(text: string) => Element} */
export const empty = (text) => html("p", { class: "empty" }, prose(text));

const MOST_CHARACTERS = 300;

/**
 * A sender's text, with what could fake a line or turn it round spelt out, as the commands do.
 * @type {(text: string) => Element}
 */
export function userText(text) {
  const rest = text.length - MOST_CHARACTERS;
  const shown = text
    .slice(0, MOST_CHARACTERS)
    .replace(
      /[\p{Cc}\p{Cf}]/gu,
      (it) => `\\u${(it.codePointAt(0) ?? 0).toString(16).padStart(4, "0")}`,
    );
  return html(
    "bdi",
    {},
    shown,
    rest > 0 && html("small", {}, `and ${count(rest)} more characters`),
  );
}

/**
 * Named values. One that is undefined is left out.
 * @type {(values: Record<string, Child>) => Element}
 */
export const facts = (values) =>
  html(
    "dl",
    {},
    Object.entries(values).map(
      ([name, value]) => value && html("div", {}, html("dt", {}, name), html("dd", {}, value)),
    ),
  );

/** @type {(name: string, title: string, note: Child, ...body: Child[]) => Element} */
export function panel(name, title, note, ...body) {
  return html(
    "section",
    { class: `panel ${name}`, "data-key": name },
    html("h2", {}, title, html("small", {}, note)),
    html("div", { class: "body" }, body),
  );
}

/**
 * A heading that starts with ">" is for a column of numbers. A row is known by its first cell.
 * @type {(headings: string[], rows: Child[][]) => Element}
 */
export function table(headings, rows) {
  const names = headings.map((it) => it.replace(">", ""));
  /** @type {(tag: string, cells: Child[]) => Element} */
  const row = (tag, cells) => {
    const made = cells.map((cell, i) =>
      html(
        tag,
        { class: headings[i]?.startsWith(">") ? "number" : "", "data-name": names[i] ?? "" },
        cell,
      ),
    );
    return html("tr", { "data-key": made[0]?.textContent ?? "" }, made);
  };
  return html(
    "table",
    {},
    html("thead", {}, row("th", names)),
    html(
      "tbody",
      {},
      rows.map((cells) => row("td", cells)),
    ),
  );
}
