import { LAST_STEP, SHORT_LIVED_BYTES } from '../hash-chain.js';
import { bytes, groupBy, must } from '../util.js';
import {
  type Answered,
  type Check,
  erase,
  type Link,
  quote,
  rewrite,
  show,
  type View,
} from './view.js';

/** The record of the asked zone that a read shows, null for none, or undefined for a false one. */
function shownBy(view: View, { site, answer, answeredAt }: Answered<'getJob'>) {
  const own = view
    .chain(answer.job)
    .filter((link) => link.zone === site && link.at.from <= answeredAt);
  const seals = own.filter((link) => link.type === 'SEAL' && link.peer === answer.destination);
  switch (answer.status) {
    case 'WAITING':
    case 'RUNNING':
      return own.find((link) => link === view.opening(answer.job, answer.epoch));
    case 'FAILED':
      if (!answer.job.startsWith('failing-')) return undefined;
      return own.find((link) => link === view.opening(answer.job, answer.epoch));
    case 'SEALED':
      return seals.find((seal) => seal.epoch === answer.epoch);
    case 'DEPARTED':
      if (!answer.destination) return null;
      return seals.filter((seal) => view.after(seal)?.type === 'ADMIT').at(-1);
    case 'RETIRED':
      return own.find((link) => link.type === 'RETIRE');
    default:
      return undefined;
  }
}

/** When each record was first known to be in its zone's log, from the answers that rest on it. */
function knownSince(view: View): Map<Link, number> {
  const known = new Map<Link, number>();
  const note = (link: Link | null | undefined, at: number) =>
    link && known.set(link, Math.min(at, known.get(link) ?? at));
  for (const { asked, answeredAt } of view.moves('DONE', 'RETURNED')) {
    note(view.sealOf(asked), answeredAt);
    note(view.endOf(view.sealOf(asked)), answeredAt);
  }
  for (const { asked, answer, answeredAt } of view.answered('createJob')) {
    if (answer.created) note(view.chain(asked.job)[0], answeredAt);
  }
  for (const { asked, answer, answeredAt } of view.answered('retireJob')) {
    if (answer.retired) note(view.chain(asked.job).at(-1), answeredAt);
  }
  for (const read of view.answered('getJob')) {
    if (read.answer.status !== 'DEPARTED') note(shownBy(view, read), read.answeredAt);
  }
  return known;
}

/** An abort that was repeated may have called the move off the first time, and lost that answer. */
const mayBeCalledOff = (view: View, move: Answered<'move'>) =>
  view
    .answered('abort')
    .some(
      ({ site, asked, answer, sentAt, resentAt, answeredAt }) =>
        site === move.site &&
        asked.job === move.asked.job &&
        (answer.calledOff || resentAt > sentAt + 1) &&
        sentAt <= move.answeredAt &&
        move.sentAt <= answeredAt,
    );

const splits = ({ history }: View) => history.faults.filter(({ what }) => what.startsWith('split'));

export const durable: Check[] = [
  {
    name: 'DONE_MOVE_IS_KEPT',
    *run(view) {
      for (const call of view.moves('DONE', 'RETURNED')) {
        const { site, as, asked, answer } = call;
        const seal = view.sealOf(asked);
        const end = view.endOf(seal);
        const asAsked =
          seal?.zone === site &&
          seal.peer === asked.to &&
          seal.epoch === asked.epoch &&
          seal.reason === (asked.reason ?? '') &&
          seal.requestedBy.startsWith(`${as}/`);
        const asAnswered =
          end?.type === (answer.outcome === 'DONE' ? 'ADMIT' : 'RETURN') &&
          end.at.from <= call.answeredAt &&
          answer.epoch >= end.epoch &&
          view.opening(asked.job, answer.epoch)?.zone === answer.zone;
        if (!asAsked || !asAnswered) yield quote(call);
      }
    },
    doctor(view) {
      erase(view.endOf(view.sealOf(view.moves('DONE')[0].asked)));
    },
  },
  {
    name: 'NO_ANSWER_WITHOUT_MAJORITY',
    staged: true,
    *run(view) {
      const reads = [...view.answered('getJob'), ...view.answered('listPayments')];
      for (const {
        sites: [split],
        from,
        to,
      } of splits(view)) {
        for (const read of reads) {
          if (read.site === split && from < read.sentAt && read.answeredAt < to) yield quote(read);
        }
        for (const move of view.moves('DONE', 'RETURNED')) {
          const sealedAt = view.sealOf(move.asked)?.at.from ?? 0;
          const isNeeded = [move.site, move.asked.to, view.homeOf(move.asked.job)].includes(split);
          if (isNeeded && from < sealedAt && move.answeredAt < to)
            yield `while ${split} was split: ${quote(move)}`;
        }
      }
    },
    doctor(view) {
      const move = must(
        view.answered('move').find(({ asked }) => asked.job === 'past-split-z02-0'),
      );
      move.answeredAt = splits(view)[0].to - 1;
      rewrite(view.sealOf(move.asked), {
        timeMs: view.shown(move.site, 'after', splits(view)[0].from),
      });
    },
  },
  {
    name: 'READS_ARE_CURRENT',
    *run(view) {
      const known = knownSince(view);
      for (const read of view.answered('getJob')) {
        const shown = shownBy(view, read);
        const missed = view
          .chain(read.asked.job)
          .find(
            (link) =>
              link.zone === read.site &&
              link.position > (shown?.position ?? -1) &&
              (known.get(link) ?? Infinity) < read.sentAt,
          );
        if (shown === undefined) yield `not in the lineage: ${quote(read)}`;
        else if (missed) yield `older than ${show(missed)}: ${quote(read)}`;
      }
    },
    doctor(view) {
      for (const { site, asked, answeredAt } of view.moves('DONE')) {
        const read = view
          .answered('getJob')
          .find((r) => r.site === site && r.asked.job === asked.job && r.sentAt > answeredAt);
        if (!read) continue;
        Object.assign(read.answer, { status: 'RUNNING', epoch: asked.epoch });
        return;
      }
    },
  },
  {
    name: 'REQUEST_SEALS_ONCE',
    *run(view) {
      const asked = new Set(view.answered('move').map((call) => call.asked.requestId));
      const seals = view.ofType('SEAL').filter((seal) => asked.has(seal.requestId));
      for (const same of groupBy(seals, (seal) => seal.requestId).values()) {
        if (same.length > 1) yield same.map(show).join(' and ');
      }
    },
    doctor(view) {
      const seal = must(view.sealOf(view.moves('DONE')[0].asked));
      rewrite(
        view.ofType('SEAL').find((other) => other !== seal),
        { requestId: seal.requestId },
      );
    },
  },
  {
    name: 'REFUSED_MOVE_IS_TRUE',
    *run(view) {
      for (const call of view.requests) {
        const { site, asked, answer, answeredAt } = call;
        if (answer.outcome === 'DONE' || answer.outcome === 'RETURNED') continue;
        if (view.sealOf(asked)) yield `yet sealed: ${quote(call)}`;
        const opening = view.opening(asked.job, asked.epoch);
        const ended = (view.after(opening)?.at.from ?? Infinity) <= answeredAt;
        const untrue: Record<string, boolean> = {
          EPOCH_NOT_HELD: opening?.zone === site && !ended,
          RETIRED: view.chain(asked.job).at(-1)?.type !== 'RETIRE',
          ALREADY_THERE:
            asked.to !== site &&
            !view
              .chain(asked.job)
              .some((link) => link.zone === asked.to && link.epoch > Number(asked.epoch)),
          GAVE_UP:
            answeredAt - call.sentAt < (asked.patienceMs ?? 120_000) && !mayBeCalledOff(view, call),
          DISPUTED: true,
        };
        if (untrue[answer.outcome]) yield `untrue: ${quote(call)}`;
      }
    },
    doctor(view) {
      for (const { answer } of view.moves('DONE')) answer.outcome = 'EPOCH_NOT_HELD';
    },
  },
  {
    name: 'REPEAT_HEARS_FIRST_OUTCOME',
    *run(view) {
      for (const [first, ...repeats] of view.copies) {
        const other = repeats.find(({ answer }) => answer.outcome !== first.answer.outcome);
        if (other) yield `${quote(first)} and ${quote(other)}`;
      }
    },
    doctor(view) {
      const isRefused = ({ answer }: Answered<'move'>) =>
        !['DONE', 'RETURNED'].includes(answer.outcome);
      must(view.copies.find(([first, second]) => second && isRefused(first)))[1].answer.outcome =
        'DONE';
    },
  },
  {
    name: 'ID_IS_CREATED_ONCE',
    *run(view) {
      const creates = groupBy(view.answered('createJob'), (call) => must(call.asked.job));
      for (const job of view.chains.keys()) if (!creates.has(job)) yield `nobody created ${job}`;
      for (const [job, calls] of creates) {
        const [create] = view.chain(job);
        const isTrue = ({ asked, answer }: Answered<'createJob'>) =>
          answer.zone === create?.zone && answer.created === (asked.requestId === create.requestId);
        yield* calls.filter((call) => !isTrue(call)).map(quote);
      }
    },
    doctor(view) {
      must(view.answered('createJob').find(({ answer }) => !answer.created)).answer.created = true;
    },
  },
  {
    name: 'RETIRED_STAYS_RETIRED',
    *run(view) {
      const retires = view.answered('retireJob').filter(({ answer }) => answer.retired);
      yield* retires
        .filter(({ asked }) => view.chain(asked.job).at(-1)?.type !== 'RETIRE')
        .map(quote);
      const jobs = new Set(retires.map(({ asked }) => asked.job));
      for (const { asked, answer } of view.answered('createJob')) {
        if (!answer.created || jobs.has(asked.job)) continue;
        const last = must(view.chain(asked.job).at(-1));
        const finished =
          bytes(asked.state as string).length === SHORT_LIVED_BYTES &&
          view.payments.get(last.job)?.length === LAST_STEP;
        if (finished !== (last.type === 'RETIRE')) yield show(last);
      }
    },
    doctor(view) {
      erase(view.ofType('RETIRE')[0]);
    },
  },
];
