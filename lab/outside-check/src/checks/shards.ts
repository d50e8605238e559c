import { must } from '../util.js';
import { byTrials } from './trials.js';
import { type Check, quote } from './view.js';

/** These hold for an undivided sink too. */
export const ofEachShard: Check[] = [
  {
    name: 'SEQUENCE_HAS_NO_GAPS',
    *run(view) {
      for (const [shard, counted] of Object.entries(view.history.paymentsCounted)) {
        const ledger = view.ledgerOf(shard);
        yield* ledger.filter(({ sequence }, index) => sequence !== index + 1).map(quote);
        if (ledger.length < counted) yield `${shard} lists ${ledger.length} of ${counted} payments`;
      }
    },
    doctor(view) {
      must(view.history.ledger.at(-1)).sequence++;
    },
  },
  {
    // The ledger that every other check reads is by then partly in the archive.
    name: 'ONLY_THE_OLD_IS_ARCHIVED',
    staged: true,
    *run(view) {
      for (const call of view.answered('archivePayments')) {
        const { archived, next } = call.answer;
        const ledger = view.ledgerOf(call.site);
        const firstYoung = ledger.findIndex(({ timeMs }) => timeMs >= Number(call.asked.beforeMs));
        const old = firstYoung < 0 ? ledger.length : firstYoung;
        if (archived > old || (next === 'NOTHING' && archived < old))
          yield `${old} were old: ${quote(call)}`;
      }
    },
    doctor(view) {
      must(view.answered('archivePayments').find(({ answer }) => answer.archived)).asked.beforeMs =
        0;
    },
  },
  {
    name: 'JOB_HAS_ONE_HOME',
    *run(view) {
      const { heads, ledger } = view.history;
      yield* [...heads, ...ledger]
        .filter(({ job, shard }) => shard !== view.homeOf(job))
        .map(quote);
    },
    doctor({ history: { heads, shards } }) {
      heads.push({ ...heads[0], shard: shards.find((shard) => shard !== heads[0].shard) ?? '' });
    },
  },
];

export const ofSeveralShards: Check[] = [
  {
    name: 'OTHER_SHARDS_REFUSE',
    *run(view) {
      for (const call of view.history.calls) {
        if (!call.stray) continue;
        const { code, message = '' } = call.refusal ?? {};
        if (code !== 'INVALID_ARGUMENT' || !message.includes(view.homeOf(call.stray)))
          yield quote(call);
      }
      yield* view.history.ledger
        .filter(({ effects }) => effects.some(({ reference }) => reference === 'stray'))
        .map((payment) => `paid from a refused request: ${quote(payment)}`);
    },
    doctor({ history }) {
      must(history.calls.find(({ stray }) => stray)?.refusal).message = 'not here';
    },
  },
  byTrials('DEAD_SHARD_STOPS_ONLY_ITS_OWN'),
  byTrials('SHARDS_ARE_ONE_PARTY'),
];
