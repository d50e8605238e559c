"""What the bank's endpoint was sent, against the ledger."""

import collections
import itertools

from api import B, shard, tag_of
from record import (
    INF,
    check,
    short,
)


def payable(w):
    """By id, each effect of the ledger or of a released step, with its step."""
    released = [p for p in w.doubts if p.resolution.outcome == B.Resolution.DELIVERED]
    return {name: (p, e) for p in itertools.chain(released, *w.ledger.values()) for name, e in zip(p.ids, p.effects)}


@check(lambda w: w.paid['j0'][3].ids.append('doctored'))
def ids_come_from_the_create(w):
    """So they are the same after any replay, move, takeover or recovery."""
    tags = {job: tag_of(chain[0].hash) for job, chain in w.chains.items()}
    yield len(set(tags.values())) != len(tags) and 'two jobs have one tag'
    for p in itertools.chain(w.doubts, *w.ledger.values()):
        yield list(p.ids) != [f'{tags[p.job]}-{p.step}-{n + 1}' for n in range(len(p.effects))] and short(p)


@check(lambda w: w.bank.pop(w.paid['j0'][3].ids[0]))
def the_bank_gets_every_payment(w):
    for name, (p, _) in payable(w).items():
        if p.in_doubt or p.sequence <= w.evidence['owed'][shard(p.job, w.sinks)]:
            yield not w.bank.get(name, {}).get('answered') and f'{name}: {short(p)}'


@check(lambda w: w.bank[w.paid['j0'][3].ids[0]]['terms'].add(('j0', '4', 'a', 'v1', '5', 'EUR', '')))
def the_bank_gets_only_the_ledgers_payments(w):
    """Always with the same terms. A settled step in doubt is never posted, and an open one only after its release is asked for."""
    truth, asked = payable(w), {}
    for o in w.sent['resolve_in_doubt']:
        for step in o.q.steps if o.q.release else []:
            asked.setdefault((step.job, step.step), o.a)
    for name, x in w.bank.items():
        if name not in truth:
            (job, step, *_), *_ = x['terms']
            yield (
                x['time'] < w.evidence['time'] or int(step) <= len(w.paid[job])
            ) and f'{name} is not in the ledger: {x}'
            continue
        p, e = truth[name]
        yield (
            x['terms'] != {tuple(map(str, (p.job, p.step, e.payer, e.payee, e.amount, e.currency, e.reference)))}
            or p.in_doubt
            and x['posted'] < asked.get((p.job, p.step), INF)
        ) and f'{name}: {x}; {short(p)}'


@check(lambda w: w.bank[w.paid['j0'][3].ids[0]].update(shipped=0))
def the_bank_gets_only_what_is_shipped(w):
    for name, (p, _) in payable(w).items():
        if name in w.bank and not p.in_doubt:
            yield p.sequence > w.bank[name]['shipped'] and f'{name}: {w.bank[name]}; {short(p)}'


@check(lambda w: w.bank[w.paid['j0'][3].ids[0]].update(posted=0))
def a_step_is_posted_only_after_the_last_is_answered(w):
    for payments in w.paid.values():
        answered = 0
        for p in payments:
            entries = [w.bank.get(name, dict(posted=INF, answered=None)) for name in p.ids]
            yield any(x['posted'] < answered for x in entries) and f'{entries}: {short(p)}'
            answered = max([answered] + [x['answered'] or INF for x in entries])


@check(lambda w: w.answers.append(w.answers[0]))
def each_rejection_is_heard_or_kept_once(w):
    told = collections.Counter(
        [(x.job, x.answer.id) for x in w.answers]
        + [(p.job, e.payer[1:]) for ps in w.ledger.values() for p in ps for e in p.effects if e.payer[0] == '!']
    )
    rejected = {(next(iter(x['terms']))[0], name) for name, x in w.bank.items() if x['outcome'] == 'rejected'}
    for key in rejected | set(told):
        yield told[key] != (key in rejected) and f'{key} was told {told[key]} times: {w.bank.get(key[1])}'
