"""P102 and P103: a write-off's list is exact, and its jobs never pay again."""

from api import L, shard
from record import M, check, first, group, put, short, show, when

from .commands import ms
from .live_jobs import acknowledged, settings


def write_offs(w):
    return [x for x in w.events if x['kind'] == 'write_off']


def involves(r, zone):
    return zone in {L.SEAL: (r.zone, r.peer), L.ABORT: (r.peer,), L.RETIRE: ()}.get(r.type, (r.zone,))


def owing(w, x):
    return {
        job
        for job, chain in w.chains.items()
        if involves(chain[-1], x['site']) and not any(p.finishes for p in w.paid.get(job, []))
    }


@check(lambda w: write_offs(w)[0]['lists'][0].append(dict(job='doctored')))
def the_list_has_each_stranded_job(w):
    """It is the same after the zone has come back."""
    for x in write_offs(w):
        for rows in x['lists']:
            listed = sorted(row['job'] for row in rows)
            yield listed != sorted(owing(w, x)) and f'listed or owing, but not both: {set(listed) ^ owing(w, x)}'
        yield x['lists'][0] != x['lists'][1] and 'the second list differs'


def rows(w):
    return [(x, row) for x in write_offs(w) for row in x['lists'][0] if row['job'] in w.chains]


@check(lambda w: rows(w)[0][1].update(last_step=10**9))
def the_list_says_how_far_each_job_got(w):
    by, numbers = settings(w), group(acknowledged(w), lambda a: a[0].q.job)
    for _, row in rows(w):
        job = row['job']
        paid, live = w.paid.get(job, []), w.heads[job].live
        paused = by[max(key for key in by if key[0] == job)]['paused']
        waiting = [int(n) for n in (row['unconsumed'] or '').split()[:3:2]]
        consumed = max((p.input.consumed for p in paid), default=0)
        owed = [got.number for _, _, got in numbers[job] if got.number > live.consumed]
        yield (
            int(row['last_step']) != len(paid)
            or str(row['paused']).lower() != paused
            or paid and not paid[-1].in_doubt and ms(row['next_due']) != paid[-1].next_due_ms
            or waiting and waiting[0] <= consumed
            or any(not waiting or not waiting[0] <= n <= waiting[-1] for n in owed)
        ) and f'{row}; owed {owed}; last paid {short(paid[-1:])}'


@check(lambda w: write_offs(w)[0].update(counts=dict.fromkeys(w.sinks, 0)))
def a_written_off_zone_pays_nothing(w):
    for x in write_offs(w):
        for s, ledger in w.ledger.items():
            for p in ledger[x['counts'][s] :]:
                yield (p.zone == x['site'] and not p.in_doubt or p.job in w.stranded) and short(p)


@check(lambda w: put(first(w.got['move'], lambda o: o.q.job not in w.stranded).r, outcome=M.STRANDED))
def only_a_stranded_job_is_called_so(w):
    for o in w.got['move']:
        if o.r.outcome == M.STRANDED:
            yield o.q.job not in w.stranded and show(o)
    for o in w.sent['send_to_job']:
        if o.refusal and 'has ended' in o.refusal.message:
            ended = w.chains[o.q.job][-1].type == L.RETIRE or w.paid[o.q.job][-1].finishes
            yield not ended and o.q.job not in w.stranded and show(o)


@check(lambda w: write_offs(w)[0].update(start=10**6))
def a_write_off_strands_only_what_no_standby_had(w):
    """A job that came over 5 s before had time for its copy, and one that was on its way has its sender."""
    for x in write_offs(w):
        for job in owing(w, x) if w.standbys[x['site']] else []:
            yield when(w, w.chains[job][0]) < x['start'] - 5 and f'{job} at {shard(job, w.sinks)} ends with {w.chains[job][-1]}'
