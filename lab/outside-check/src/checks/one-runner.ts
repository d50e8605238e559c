import type { Payment } from '../api.js';
import { STEP_MS, stateHashes } from '../hash-chain.js';
import { endedBy } from '../history.js';
import { OPENINGS } from '../load/jobs.js';
import { FICKLE } from '../scenes/payments.js';
import { bytes, groupBy, must } from '../util.js';
import { byTrials } from './trials.js';
import { type Check, quote, rewrite, show, type View } from './view.js';

const lastPayment = ({ history }: View) => must(history.ledger.at(-1));

export const oneRunner: Check[] = [
  {
    name: 'EPOCH_HAS_ONE_PAYER',
    *run(view) {
      for (const paid of groupBy(view.history.ledger, (p) => `${p.job} ${p.epoch}`).values()) {
        const { job, epoch, worker } = paid[0];
        const zone = view.opening(job, epoch)?.zone;
        yield* paid.filter((p) => p.zone !== zone || p.worker !== worker).map(quote);
      }
    },
    doctor(view) {
      lastPayment(view).zone = 'z09';
    },
  },
  {
    name: 'STEPS_RUN_1_2_3',
    *run(view) {
      for (const paid of view.payments.values()) {
        for (const [index, payment] of paid.entries()) {
          const { epoch = 0, sequence = 0 } = paid[index - 1] ?? {};
          const follows = payment.epoch >= epoch && payment.previousSequence === sequence;
          if (payment.step !== index + 1 || !follows) yield quote(payment);
        }
      }
    },
    doctor(view) {
      const last = lastPayment(view);
      const twice = { ...last, sequence: last.sequence + 1, previousSequence: last.sequence };
      view.history.ledger.push(twice);
    },
  },
  byTrials('ONLY_THE_NEXT_STEP_PAYS'),
  byTrials('SINK_JUDGES_EACH_WRITE'),
  byTrials('DIFFERING_REPLAY_PAYS_NOTHING'),
  byTrials('RESTORED_SINK_HALTS'),
  {
    name: 'NEVER_EARLY',
    *run(view) {
      for (const [job, paid] of view.payments) {
        if (view.chain(job)[0]?.kind === 'paid-by-the-check') continue;
        const isEarly = ({ step, timeMs }: Payment) =>
          step > 1 && timeMs < paid[0].nextDueMs + (step - 2) * STEP_MS;
        yield* paid.filter(isEarly).map(quote);
      }
    },
    doctor(view) {
      const last = lastPayment(view);
      last.timeMs = must(view.payments.get(last.job))[0].nextDueMs + (last.step - 2) * STEP_MS - 1;
    },
  },
  {
    // The check above takes the sink's word for the time. This one uses the client's clock alone.
    name: 'NEVER_SEEN_EARLY',
    *run(view) {
      const creates = groupBy(view.answered('createJob'), ({ asked }) => must(asked.job));
      for (const { answer, answeredAt } of view.answered('listPayments')) {
        for (const payment of answer.payments) {
          const [{ asked, sentAt }] = must(creates.get(payment.job));
          const isEarly = answeredAt < sentAt + (payment.step - 1) * STEP_MS;
          if (isEarly && asked.kind !== 'paid-by-the-check') yield quote(payment);
        }
      }
    },
    doctor(view) {
      for (const read of view.answered('listPayments')) read.answeredAt -= STEP_MS;
    },
  },
  {
    name: 'DUE_TIMES_NEVER_SHIFT',
    *run(view) {
      const creates = groupBy(view.answered('createJob'), ({ asked }) => must(asked.job));
      const skews = Object.entries(view.history.skewsMs).filter(([name]) => name.includes('sink'));
      const behindMs = Math.min(0, ...skews.map(([, skewMs]) => skewMs));
      for (const [job, paid] of view.payments) {
        if (view.chain(job)[0]?.kind === 'paid-by-the-check') continue;
        for (const [index, payment] of paid.entries()) {
          const due = paid[index - 1]?.nextDueMs;
          // The first delay counts from the job's creation, by the highest of some clocks that
          // agree within a second.
          const [{ sentAt }] = must(creates.get(job));
          const [least, most] = index ? [due, due] : [sentAt + behindMs, payment.timeMs + 1000];
          const from = payment.nextDueMs - STEP_MS;
          const isKept = payment.finishes || (least <= from && from <= most);
          if (!isKept || payment.timeMs < due) yield quote(payment);
        }
      }
    },
    doctor(view) {
      must(view.payments.get(view.history.held[0].job))[1].nextDueMs++;
    },
  },
  {
    name: 'PAYS_WHAT_THE_STEP_SAYS',
    *run({ history }) {
      for (const payment of history.ledger) {
        const paid = payment.effects.map((e) => `${e.payer} ${e.payee} ${e.amount} ${e.currency}`);
        if (payment.job !== FICKLE && paid.join() !== `a b ${payment.step} EUR`)
          yield quote(payment);
      }
    },
    doctor(view) {
      lastPayment(view).effects[0].amount++;
    },
  },
  {
    name: 'STATE_SURVIVES',
    *run(view) {
      for (const { asked, answer } of view.answered('createJob')) {
        if (!answer.created) continue;
        const paid = view.payments.get(must(asked.job)) ?? [];
        const hashes = stateHashes(bytes(asked.state as string), paid.length);
        for (const payment of paid) {
          const references = payment.effects.map((effect) => effect.reference).join();
          if (references !== hashes[payment.step - 1]?.toString('hex')) yield quote(payment);
        }
        // Salts are secret, so a sealed state is known only by the Create's hash or the ledger's.
        const chain = view.chain(asked.job);
        for (const seal of chain.filter(({ type }) => type === 'SEAL')) {
          const source = seal.step === 0 ? chain[0] : paid[seal.step - 1];
          const hash = source?.stateHash || hashes[seal.step]?.toString('base64');
          if (!(source?.epoch <= seal.epoch) || seal.stateHash !== hash) yield show(seal);
        }
      }
    },
    doctor(view) {
      const seal = view.ofType('SEAL')[0];
      rewrite(seal, { step: seal.step + 1 });
    },
  },
  {
    name: 'LEDGER_ONLY_GROWS',
    *run(view) {
      for (const { site, answer } of view.answered('listPayments')) {
        yield* answer.payments
          .map((seen) => ({ ...seen, shard: site }))
          .filter((seen) => quote(seen) !== quote(view.ledgerOf(site)[seen.sequence - 1] ?? {}))
          .map(quote);
      }
    },
    doctor(view) {
      view.answered('listPayments')[0].answer.payments[0].timeMs--;
    },
  },
  {
    name: 'STALE_WRITE_REJECTED',
    *run(view) {
      for (const call of view.history.calls) {
        if (call.expect === 'STALE' && call.refusal) yield quote(call);
      }
      yield* view
        .answered('write')
        .filter(({ answer }) => answer.results[0]?.result !== 'STALE')
        .map(quote);
    },
    doctor(view) {
      view.answered('write')[0].answer.results[0].result = 'OUT_OF_ORDER';
    },
  },
  {
    // The check below misses a payment between an answer and the read that follows it. This one
    // sees it by its date.
    name: 'NO_PAYMENT_DATED_AFTER_THE_END',
    needsOneClock: true,
    *run(view) {
      for (const call of view.history.calls) {
        const ended = endedBy(call);
        if (!ended) continue;
        const paid = view.payments.get(ended.job) ?? [];
        const late = paid.find(
          (payment) =>
            payment.epoch <= ended.epoch && view.paidAt(payment).from > must(call.answeredAt),
        );
        if (late) yield `${quote(late)} after ${quote(call)}`;
      }
    },
    doctor(view) {
      const { asked, answeredAt } = view.moves('DONE')[0];
      const timeMs = view.shown(view.homeOf(asked.job), 'after', answeredAt);
      Object.assign(lastPayment(view), { job: asked.job, epoch: asked.epoch, timeMs });
    },
  },
  {
    // It uses no clock, since a payment's date is the sink's calendar, and no one replica's time.
    name: 'ENDED_EPOCH_PAYS_NOTHING',
    *run(view) {
      for (const call of view.history.calls) {
        const ended = endedBy(call);
        if (!ended) continue;
        const { head, lastStep } = must(call.sinkAfter, `the read after ${quote(call)}`);
        if (!head || (head.epoch <= ended.epoch && OPENINGS.includes(head.type)))
          yield `the sink had not ended the epoch after ${quote(call)}`;
        const paid = view.payments.get(ended.job) ?? [];
        const late = paid.find(({ epoch, step }) => epoch <= ended.epoch && step > lastStep);
        if (late) yield `${quote(late)} after ${quote(call)}`;
      }
    },
    doctor(view) {
      const { asked, sinkAfter } = view.moves('DONE')[0];
      const step = must(sinkAfter).lastStep + 1;
      Object.assign(lastPayment(view), { job: asked.job, epoch: asked.epoch, step });
    },
  },
];
