// The zones that are absent at the sink, and the standbys that take over their jobs.
import { html } from "./dom.js";
import { condition } from "./health.js";
import { badge, count, panel, prose, siteLink } from "./parts.js";

/** @type {(sites: Reading[], federation: Reading[]) => Child} */
export function takeovers(sites, federation) {
  const absent = sites.filter((site) => Object.keys(site.absences).length > 0);
  const back = sites.filter((site) => site.awaits_its_jobs);
  return (
    absent.length + back.length > 0 &&
    panel(
      "takeovers",
      "Takeovers",
      "",
      absent.map((zone) => takeover(zone, federation)),
      back.map(comeback),
    )
  );
}

/** @type {(zone: Reading) => Element} */
const comeback = ({ name }) =>
  html(
    "article",
    { class: "takeover", "data-key": `back ${name}` },
    html(
      "p",
      {},
      siteLink(name),
      prose(
        ` is back after a takeover, and holds no job. \`custody takeover undo ${name}\` brings its jobs home.`,
      ),
    ),
  );

/** @type {(zone: Reading, federation: Reading[]) => Element} */
function takeover({ name, absences }, federation) {
  const all = Object.values(absences);
  const operator = all.find((it) => it.requested_by)?.requested_by;
  const standbys = federation.filter((site) => all.some((it) => it.standbys.includes(site.name)));
  return html(
    "article",
    { class: "takeover", "data-key": name },
    html(
      "p",
      {},
      siteLink(name),
      ` is absent at ${Object.keys(absences).join(", ")}`,
      operator && `, by order of ${operator}`,
      prose(
        `. Its standbys take over its jobs. \`custody takeover ${name}\` lists any that are left.`,
      ),
    ),
    standbys.map(standby),
  );
}

/** @type {(site: Reading) => Element} */
const standby = (site) =>
  html(
    "p",
    {},
    "Standby ",
    siteLink(site.name),
    " ",
    badge(...condition(site)),
    site.zone &&
      ` holds ${count(site.zone.held)} jobs in all, and has started ${count(site.zone.running)}`,
  );
