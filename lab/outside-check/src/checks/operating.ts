import type { Asked } from '../api.js';
import type { Call } from '../history.js';
import { ruleAgainst } from '../load/operator.js';
import { must } from '../util.js';
import { mayBeClosed, mayForbid } from './rules.js';
import { byTrials } from './trials.js';
import { type Check, quote, rewrite, show, type View } from './view.js';

const RULES = { CREATE: ['stay'], SEAL: ['leave'], ADMIT: ['enter', 'stay'] } as const;

const policiesOf = (view: View, zone: string) =>
  view.answered('setPolicy').filter(({ site }) => site === zone);

const periodOf = ({ sentAt, answeredAt = Infinity }: Call) => ({ from: sentAt, to: answeredAt });

/** Whether the manual gives a cause for refusing this well-formed call. */
function mayBeRefused(view: View, call: Call): boolean {
  if (call.refusal?.code === 'RESOURCE_EXHAUSTED') return true;
  if (call.refusal?.code !== 'FAILED_PRECONDITION') return false;
  const { job, labels, id } = call.asked as Asked<'createJob'> & Asked<'updateDrain'>;
  if (call.name === 'updateDrain') {
    const { to } = periodOf(call);
    return view
      .answered('getDrain')
      .some(
        ({ asked, answer: { drain } }) =>
          asked.id === id &&
          drain?.state === 'FINISHED' &&
          view.when(call.site, drain.endedMs).from <= to,
      );
  }
  if (call.name === 'archivePayments') {
    // Every replica of the shard must check the file.
    const { from, to } = periodOf(call);
    return (
      call.refusal.message.endsWith('it does not answer') &&
      view.history.faults.some(
        (fault) => fault.sites.join() === call.site && fault.from < to && fault.to > from,
      )
    );
  }
  if (call.name !== 'createJob') return false;
  const hasRival = view.history.calls.some(
    ({ name, site, asked }) =>
      name === 'createJob' && site !== call.site && 'job' in asked && asked.job === job,
  );
  const period = periodOf(call);
  return (
    hasRival ||
    mayBeClosed(view, call.site, period) ||
    mayForbid(view, labels?.colour, '', call.site, period)
  );
}

export const operating: Check[] = [
  {
    name: 'POLICY_IS_OBEYED',
    *run(view) {
      for (const [type, rules] of Object.entries(RULES)) {
        for (const link of view.ofType(type)) {
          const sets = policiesOf(view, link.zone);
          const applied = sets.find(({ answer }) => answer.policy?.version === link.policyVersion);
          const against = ruleAgainst(view.colourOf(link.job));
          if (rules.some((rule) => applied?.asked.policy?.[rule] === against)) {
            yield `${show(link)} breaks ${quote(must(applied))}`;
          }
          const newer = sets.find(
            ({ answer, answeredAt }) =>
              answeredAt < link.at.from && must(answer.policy).version > link.policyVersion,
          );
          if (newer) yield `${show(link)} ignores ${quote(newer)}`;
        }
      }
    },
    doctor(view) {
      const { site, asked, answer } = must(
        view.answered('setPolicy').find(({ asked }) => asked.policy?.enter),
      );
      const create = view
        .ofType('CREATE')
        .find(({ job }) => ruleAgainst(view.colourOf(job)) === asked.policy?.enter);
      const policyVersion = must(answer.policy).version;
      rewrite(view.ofType('ADMIT')[0], { job: must(create).job, zone: site, policyVersion });
    },
  },
  {
    name: 'ONLY_A_RULE_FORBIDS',
    *run(view) {
      for (const move of view.requests) {
        const {
          site,
          asked: { job = '', to = '' },
          answer,
        } = move;
        if (answer.outcome !== 'FORBIDDEN' && answer.outcome !== 'DESTINATION_CLOSED') continue;
        const period = periodOf(move);
        const hasCause =
          answer.outcome === 'FORBIDDEN'
            ? mayForbid(view, view.colourOf(job), site, to, period)
            : mayBeClosed(view, to, period);
        if (!hasCause) yield quote(move);
      }
    },
    doctor(view) {
      const [first] = view.answered('move');
      Object.assign(first, { sentAt: 0, answeredAt: 1 }).answer.outcome = 'FORBIDDEN';
    },
  },
  {
    name: 'GOOD_CALL_IS_SERVED',
    run: (view) =>
      view.history.calls
        .filter((call) => call.refusal && !call.expect && !mayBeRefused(view, call))
        .map(quote),
    doctor(view) {
      view.answered('move')[0].refusal = {
        code: 'INVALID_ARGUMENT',
        message: 'no',
        askAgain: false,
      };
    },
  },
  {
    name: 'BAD_CALL_IS_REFUSED',
    staged: true,
    *run(view) {
      for (const call of view.history.calls) {
        if (!call.expect || call.expect === 'STALE') continue;
        if (call.refusal?.code !== call.expect || !call.refusal.message) yield quote(call);
      }
      yield* view.links.filter((link) => link.requestId === 'blunder').map(show);
    },
    doctor({ history }) {
      must(history.calls.find(({ expect }) => expect === 'PERMISSION_DENIED')).refusal = undefined;
    },
  },
  byTrials('DRY_RUN_CHANGES_NOTHING'),
  byTrials('STRANGER_GETS_NOTHING'),
  byTrials('STATE_GOES_NOWHERE_ELSE'),
  byTrials('HTTP_STATUS_IS_AS_LISTED'),
  byTrials('SILENT_ZONE_GETS_NO_SEAL'),
  byTrials('NO_SEAL_TO_AN_UNFIT_ZONE'),
  byTrials('ILL_LEADER_HANDS_OVER'),
  byTrials('BLOCKED_UDP_FALLS_BACK'),
  byTrials('LOSSY_LINK_CARRIES_ON'),
  byTrials('LIST_SHOWS_EACH_JOB_ONCE'),
  byTrials('WORKER_IS_REPLACED'),
  byTrials('LOST_REPLICA_IS_REPLACED'),
  byTrials('NO_REPLICA_IS_LOCKED_OUT'),
  byTrials('WRITTEN_OFF_JOB_NEVER_PAYS'),
  byTrials('STANDBY_TAKES_OVER'),
  byTrials('FAILING_JOB_IS_CONTAINED'),
  {
    name: 'LOGS_NAME_THE_CALLER',
    staged: true,
    *run(view) {
      const { logLines, plan } = view.history;
      for (const call of plan.borrowed ? [] : view.answered('startDrain')) {
        const id = must(call.asked.plan?.id);
        if (!logLines.some((line) => line.includes(id) && line.includes(call.as)))
          yield quote(call);
      }
    },
    doctor({ history }) {
      history.logLines = history.logLines.map((line) => line.replaceAll('operator', ''));
    },
  },
  {
    name: 'LOGS_ARE_JSON',
    staged: true,
    run: ({ history }) => history.logLines.filter((line) => !isLogEntry(line)),
    doctor({ history }) {
      history.logLines[0] = history.logLines[0].replace('"time"', '"when"');
    },
  },
];

function isLogEntry(line: string): boolean {
  try {
    const entry = JSON.parse(line);
    return ['time', 'level', 'process', 'logger', 'message'].every((field) => entry[field]);
  } catch {
    return false;
  }
}
