import { api, type Certificate } from '../api.js';
import { OPENINGS } from '../load/jobs.js';
import { bytes, groupBy, jsonLines, must } from '../util.js';
import { openExport } from './exports.js';
import * as formats from './formats.js';
import { DATES_AGREE_MS, departsIn, placeAfter, visitsOf } from './lists.js';
import { byTrials } from './trials.js';
import { type Check, type Link, quote, rewrite, show } from './view.js';

export const lineage: Check[] = [
  {
    name: 'RECORDS_ARE_CERTIFIED',
    *run({ history: { pages, federation } }) {
      const leaves = new Set<string>();
      for (const page of pages) {
        const rosters = page.rosters.map((note) => formats.openRoster(note, federation.zones));
        for (const bundle of page.bundles) {
          const roster = formats.checkCertificate(must(bundle.certificate), rosters);
          formats.checkBundleProof(bundle);
          for (const [slot, raw] of bundle.records.map(bytes).entries()) {
            formats.checkEncoding(raw);
            formats.checkInForce(roster, api.CustodyRecord.deserialize(raw));
            const leaf = `leaf ${bundle.indexes[slot]} of ${roster.site.name}`;
            if (leaves.has(leaf)) yield `${leaf} was listed twice`;
            leaves.add(leaf);
          }
        }
      }
    },
    doctor(view) {
      rewrite(view.links[0], { reason: 'altered' });
    },
  },
  {
    name: 'ONE_CHAIN',
    *run(view) {
      for (const chain of view.chains.values()) {
        for (const [position, link] of chain.entries()) {
          const last = chain[position - 1];
          const fits = last
            ? link.previous === last.hash && formats.mayFollow(chain[0], last, link)
            : link.type === 'CREATE' && link.epoch === 1 && !link.previous;
          if (fits && link.position === position) continue;
          yield `${show(link)} cannot follow ${last ? show(last) : 'nothing'}`;
          break;
        }
      }
    },
    doctor(view) {
      const admit = view.ofType('ADMIT')[0];
      admit.bundle.records.push(admit.bundle.records[admit.slot]);
      rewrite(admit, { type: 'ABORT', epoch: admit.epoch - 1 });
    },
  },
  {
    name: 'ONE_HOLDER',
    *run(view) {
      const taken = view.history.heads.filter(({ head, released }) => head || !released);
      const heads = new Map(taken.map(({ job, head }) => [job, head]));
      const holders = groupBy(view.history.held, ({ job }) => job);
      for (const job of new Set([...view.chains.keys(), ...heads.keys(), ...holders.keys()])) {
        const last = view.chain(job).at(-1);
        const held = (holders.get(job) ?? []).map(({ zone, epoch }) => `${zone} ${epoch}`).join();
        const due = last && OPENINGS.includes(last.type) ? `${last.zone} ${last.epoch}` : '';
        if (held !== due) yield `${job} is held by "${held}", not "${due}"`;
        if (!last || heads.get(job)?.hash !== last.hash) yield `the sink's head of ${job}`;
      }
    },
    doctor({ history: { held } }) {
      held.push({ ...held[0], zone: 'z09' });
    },
  },
  {
    name: 'TREES_ONLY_GROW',
    *run(view) {
      const seen = new Map<string, Certificate>();
      for (const call of view.answered('getConsistency')) {
        const { oldSize, roster, proof } = call.answer;
        const newer = must(call.answer.certificate);
        formats.checkCertificate(newer, [
          formats.openRoster(roster, view.history.federation.zones),
        ]);
        const older = seen.get(`${call.site} ${oldSize}`);
        if (older) formats.checkConsistency(older, newer, proof);
        const name = `${call.site} ${newer.size}`;
        if ((seen.get(name) ?? newer).root !== newer.root) yield `a second root: ${quote(call)}`;
        seen.set(name, newer);
      }
    },
    doctor(view) {
      must(
        view.answered('getConsistency').find(({ answer }) => answer.proof.length),
      ).answer.proof.pop();
    },
  },
  {
    name: 'EXPORT_VERIFIES',
    *run(view) {
      const { exported, federation } = view.history;
      for (const { job, hashes } of openExport(exported, federation)) {
        if (
          hashes.join() !==
          view
            .chain(job)
            .map((link) => link.hash)
            .join()
        ) {
          yield `the export of ${job} is not its chain`;
        }
      }
    },
    doctor({ history }) {
      history.exported = history.exported.replace(
        /(\\n\\n)(— z\d+\/[^\\]*\\n)(— [^\\]*\\n)+/,
        '$1$2$2',
      );
    },
  },
  byTrials('AUDIT_AND_VERIFY_AGREE'),
  {
    name: 'HISTORY_IS_TOLD_TRULY',
    *run(view) {
      const { departures, whereabouts } = view.history;
      for (const { zone, from, until, lines } of departures) {
        const told = jsonLines<Record<string, unknown>>(lines).map(
          ({ job, epoch, to, outcome, requested_by, reason }) =>
            quote([job, epoch, to, outcome, requested_by, reason]),
        );
        const due = view
          .ofType('SEAL')
          .filter((seal) => seal.zone === zone && departsIn(view, seal, from, until))
          .map((seal) => {
            const outcome = view.after(seal)?.type === 'ADMIT' ? 'ADMITTED' : 'ABORTED';
            return quote([seal.job, seal.epoch, seal.peer, outcome, seal.requestedBy, seal.reason]);
          });
        if (told.length !== due.length)
          yield `${told.length} departures are listed, of ${due.length}`;
        const listed = new Set(told);
        yield* due.filter((line) => !listed.has(line)).map((line) => `not listed: ${line}`);
      }

      const places = jsonLines<Record<string, string>>(whereabouts.lines);
      for (const job of whereabouts.jobs) {
        const told = places
          .filter((line) => line.job === job)
          .map(({ state, zone }) => [state, zone]);
        // Where dates run backwards, the time falls between more than one pair of records.
        // The sink's dates may lengthen the job's life.
        const { at } = whereabouts;
        const { reservedMs, retiredMs } = must(view.history.heads.find((it) => it.job === job));
        const datesOf = ({ type, timeMs }: Link) => [
          timeMs,
          ...(type === 'CREATE' && reservedMs && timeMs - reservedMs > DATES_AGREE_MS
            ? [reservedMs]
            : []),
          ...(type === 'RETIRE' && retiredMs - timeMs > DATES_AGREE_MS ? [retiredMs] : []),
        ];
        const chain = view.chain(job);
        const due = chain
          .filter((link, n) => {
            const dates = [
              ...datesOf(link),
              ...(chain[n + 1] ? datesOf(chain[n + 1]) : [Infinity]),
            ];
            return Math.min(...dates) <= at && at < Math.max(...dates);
          })
          .map(placeAfter);
        if (chain.every(({ timeMs }) => at < timeMs)) due.unshift(['NOT_CREATED', '']);
        if (told.join() !== due.join()) yield `${job} was ${quote(due)}, not ${quote(told)}`;
      }
      if (whereabouts.code !== (places.length > whereabouts.jobs.length ? 3 : 0))
        yield `where exited with ${whereabouts.code}, and gave ${places.length} places`;
    },
    doctor({ history: { departures } }) {
      departures[1].lines = departures[1].lines.replace('ADMITTED', 'ABORTED');
    },
  },
  {
    name: 'EVERY_VISIT_IS_TOLD',
    *run(view) {
      const rows = jsonLines<Record<string, string>>(view.history.visits);
      for (const job of view.history.whereabouts.jobs) {
        const told = rows
          .filter((row) => row.job === job)
          .map(({ zone, outcome, came_from }) => `${came_from}>${zone} ${outcome}`);
        const due = visitsOf(view.chain(job)).map(
          ({ zone, outcome, cameFrom }) => `${cameFrom}>${zone} ${outcome}`,
        );
        if (told.join() !== due.join()) yield `${job} made ${quote(due)}, not ${quote(told)}`;
      }
    },
    doctor({ history }) {
      history.visits = history.visits.replace(/^.*\n/, '');
    },
  },
  {
    name: 'NO_DISPUTE_OR_ALARM',
    *run({ history: { zones, forksRefused } }) {
      for (const { site, disputed, alarms } of zones) {
        if (disputed) yield `${site?.name} disputes ${disputed} jobs`;
        yield* alarms.map(({ description }) => `${site?.name}: ${description}`);
      }
      if (forksRefused) yield `the sink refused ${forksRefused} forks`;
    },
    doctor({ history }) {
      history.zones[0].disputed++;
    },
  },
];
