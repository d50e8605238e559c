"""The ledger, its off-site log and its database."""

import functools
import itertools

from api import shard
from record import (
    INF,
    check,
    floors,
    last,
    lost_with_sink,
    on_a_backup,
    polls,
    put,
    said,
    sha,
    short,
    show,
    told,
)

RECOVERY = 1 << 44  # Each adds this to the position in every later mark.


@check(lambda w: put(w.tail[w.sinks[0]][9], zone='x'))
def the_ledger_has_no_gap_and_never_changes(w):
    for s, ledger in w.ledger.items():
        for i, p in enumerate(ledger):
            yield (
                p.sequence != i + 1 or shard(p.job, w.sinks) != s or i < len(w.tail[s]) and w.tail[s][i] != p
            ) and short(p)
        yield len(w.tail[s]) > len(ledger) and f'{s} has shrunk'


@check(lambda w: put(polls(w, w.sinks[0])[-1].r, payments=1))
def the_sinks_count_only_grows(w):
    for s in w.sinks:
        for a, b in itertools.pairwise(polls(w, s)):
            yield b.r.payments < a.r.payments and f'{show(b)} AFTER {show(a)}'


@check(lambda w: w.handed.append((w.sinks[0], 'doctored', 0, 9, 8)))
def readers_get_only_what_is_shipped(w):
    for sink, reader, t, sequence, shipped in w.handed:
        if shipped is not None:
            yield (
                sequence > shipped
                and f'at {t:.1f} the {reader} got payment {sequence} of {sink}, whose log ended at {shipped}'
            )


@check(lambda w: w.evidence['log'][w.sinks[0]].pop(20))
def the_offsite_log_is_one_whole_chain(w):
    for s, files in w.evidence['log'].items():
        for a, b in zip(files, files[1:]):
            mark = functools.reduce(lambda h, entry: sha(h + entry)[:16], b['entries'], a['mark'][1])
            yield (
                (b['name'], b['file'], b['position']) != (a['name'] + 1, b['name'], a['position'] + len(b['entries']))
                or (b['mark'][0] % RECOVERY, b['mark'][1]) != (b['position'], mark)
                or b['mark'][0] < a['mark'][0]
                or b['payments'] < a['payments']
                or b['changed']
                or len(b['entries']) > 2048
                or b['bytes'] > 4 << 20
            ) and f'file {b["name"]} of {s}'
        yield files[-1]['payments'] < len(w.ledger[s]) and f'the log of {s} is short'
    yield w.unmounted and f'written under the mount point: {w.unmounted}'


def made_before(w):
    heads = [(o, j) for o in w.got['get_heads'] for j in o.r.jobs if not lost_with_sink(w, o, j.last_sequence)]
    return floors(
        [((o.site, j.job), o.b, j.last_step, o) for o, j in heads]
        + [((o.site, ''), o.b, j.last_sequence, o) for o, j in heads]
        + [((o.site, ''), o.b, o.r.payments, o) for s in w.sinks for o in polls(w, s)]
    )


def cut_a_list(w):
    del last(
        w.got['list_payments'],
        lambda o: o.r.payments and not o.r.next and (made_before(w)[o.site, o.q.job].before(o.a)[0] or 0) > o.q.after,
    ).r.payments[:]


@check(cut_a_list)
def a_list_misses_no_payment(w):
    floor = made_before(w)
    for o in w.sent['list_payments']:
        truth, least = (
            w.paid.get(o.q.job, []) if o.q.job else w.ledger[o.site],
            floor[o.site, o.q.job].before(o.a)[0] or 0,
        )
        if o.refusal:
            yield (
                o.refusal.code not in (8, 11, 15)
                and not w.options['archive']
                or o.refusal.code == 11
                and o.q.after <= least
            ) and show(o)
        elif o.r is not None:
            end = o.q.after + len(o.r.payments)
            yield (
                list(o.r.payments) != truth[o.q.after : end]
                or o.q.after > len(truth)
                or o.r.next not in (0, end)
                or not o.r.next
                and end < least
            ) and f'{least} were made: {show(o)}'
    for c, rows in said(w, 'payments'):
        job = c.args[1]
        yield (
            [(x['step'], x['epoch'], x['reference']) for x in rows]
            != [(p.step, p.epoch, e.reference) for p in w.paid.get(job, []) for e in p.effects][: len(rows)]
            or not c.code
            and max((int(x['step']) for x in rows), default=0) < (floor[shard(job, w.sinks), job].before(c.a)[0] or 0)
        ) and told(c)


@check(lambda w: w.evidence['fed'][w.sinks[0]].pop(50))
def the_database_gives_each_effect_once(w):
    for s, table in w.evidence['tables'].items():
        rows = w.evidence['fed'][s]
        base = int(rows[0][1]) if rows else 0
        truth = [
            tuple(map(str, (p.sequence, i, p.job, p.step, e.amount, e.reference)))
            for p in w.ledger[s]
            for i, e in enumerate(p.effects, base)
        ]
        steps = [
            tuple(map(str, (p.sequence, p.previous_sequence, p.job, p.step, p.epoch, p.zone, p.worker)))
            for p in w.ledger[s]
        ]
        for got, right in (rows, truth), (table or [], steps):
            for i, row in enumerate(right):
                wrong = i >= len(got) or got[i] != row
                yield wrong and f'{s}: {got[i : i + 1]} in place of {row}'
                if wrong:
                    break


def cold_without_log(w):
    """From when most of a shard's replicas were started again until its storage came back."""
    return [
        (a['what'], f['end'], a['end'] or INF)
        for a in w.faults
        if a['kind'] == 'log_away'
        for f in w.faults
        if f['kind'] in ('kill_site', 'kill_majority', 'kill_all')
        and a['what'] in f['sites']
        and f['end']
        and a['start'] < f['end'] < (a['end'] or INF)
    ]


@check(
    lambda w: w.faults.extend(
        [dict(kind='log_away', what=w.sinks[0], start=0, end=99), dict(kind='kill_site', sites=w.sinks, end=1)]
    )
)
def a_cold_shard_serves_nothing_without_its_log(w):
    for s, t0, t1 in cold_without_log(w):
        for o in w.sent['get_heads'] + w.sent['list_payments']:
            if o.site == s and t0 < o.t0 and (o.t1 or INF) < t1:
                yield o.r is not None and show(o)
        counts = {o.r.payments for o in polls(w, s) if t0 < o.t0 and o.t1 < t1}
        yield len(counts) > 1 and f'{s} paid from {min(counts)} to {max(counts)} between {t0:.1f} and {t1:.1f}'


@check(lambda w: w.faults.append(dict(kind='restore_sink', what=w.sinks[0], on=20, off=40)))
def a_restored_sink_serves_nothing(w):
    for o in w.sent['get_heads'] + w.sent['list_payments'] + w.sent['archive_payments']:
        if on_a_backup(w, o):
            yield o.r is not None and show(o)
    for f in w.faults:
        if f['kind'] == 'restore_sink' and 'off' in f:
            counts = {
                o.r.payments for o in w.got['get_sink'] if o.site == f['what'] and f['on'] < o.t0 and o.t1 < f['off']
            }
            yield len(counts) > 1 and f'{f} paid {counts}'
