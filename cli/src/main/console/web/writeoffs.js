// The zones that the sink has given up, and the jobs that were stranded with them.
import { html } from "./dom.js";
import { count, jobLinks, panel, prose } from "./parts.js";

/** @type {(sites: Reading[]) => Child} */
export function writeOffs(sites) {
  const all = sites.flatMap((site) => site.write_off ?? []);
  return all.length > 0 && panel("write-offs", "Write-offs", "", all.map(writeOff));
}

/** @type {(writeOff: WriteOff) => Element} */
function writeOff({ zone, is_final, text, stranded }) {
  const heading = stranded
    ? `Stranded jobs that still owe: ${count(stranded.count)}`
    : "Its stranded jobs will be listed once every shard of the sink serves, and has been read.";
  return html(
    "article",
    { class: "write-off", "data-key": zone },
    html("p", {}, prose(text)),
    is_final && jobLinks(heading, stranded?.first ?? [], stranded?.count ?? 0),
  );
}
