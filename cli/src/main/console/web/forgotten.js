// The jobs that restored zones have forgotten.
import { html } from "./dom.js";
import { count, jobLinks, panel } from "./parts.js";

/** @type {(sites: Reading[]) => Child} */
export function forgottenJobs(sites) {
  const lists = sites.flatMap(({ name, forgotten }) =>
    forgotten && forgotten.count > 0
      ? html(
          "article",
          { "data-key": name },
          jobLinks(
            `Jobs that ${name} has forgotten: ${count(forgotten.count)}`,
            forgotten.first,
            forgotten.count,
          ),
        )
      : [],
  );
  return lists.length > 0 && panel("forgotten", "Forgotten jobs", "they pay nowhere", lists);
}
