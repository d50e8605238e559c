"""A drain moves or names each job, and counts exactly. So does its undoing."""

import collections
from types import SimpleNamespace as N

from api import L
from record import (
    D,
    J,
    after,
    check,
    first,
    group,
    held_throughout,
    known,
    labels,
    last,
    put,
    restores,
    short,
    show,
    when,
)


def remembers(w, zone, drain):
    """A restored zone's own lists lack what it forgot, so only its later drains count."""
    began = min(
        o.a
        for o in w.sent['start_drain'] + w.sent['undo_drain']
        if (o.q.plan.id if o.name == 'start_drain' else o.q.id) == drain
    )
    return all(b < began for b in restores(w, zone))


def unmove(w):
    page = first((p for key, ps in w.drains.items() if remembers(w, *key) for p in ps), lambda p: p.moved_jobs)
    del page.moved_jobs[0]


@check(unmove)
def drains_count_exactly(w):
    moved = group(
        (s for s in w.seals.values() if after(w, s) and after(w, s).type == L.ADMIT), lambda s: (s.zone, s.request_id)
    )
    watched = group(w.got['watch_drain'], lambda o: (o.site, o.q.id))
    for key, pages in w.drains.items():
        if not remembers(w, *key):
            continue
        truth = collections.Counter((s.job, s.peer, s.epoch + 1) for s in moved[key])
        info = pages[-1].drain
        left = {j.job for p in pages for j in p.left_jobs}
        listed = collections.Counter((j.job, j.to, j.epoch) for p in pages for j in p.moved_jobs)
        fed = collections.Counter((j.job, j.to, j.epoch) for o in watched[key] for j in o.r.done)
        yield (
            listed != truth or info.moved != len(moved[key]) or info.left != len(left)
        ) and f'{key}: {short(info)}; {len(moved[key])} admitted, {len(listed)} listed, {len(left)} named'
        yield fed - truth and f'{key}: WatchDrain gave twice or wrongly {list(fed - truth)[:3]}'
    for o in w.sent['start_drain']:
        if (
            o.refusal
            and remembers(w, o.site, o.q.plan.id)
            and any(x.q.plan.id == o.q.plan.id and x.b < o.a for x in w.got['start_drain'])
        ):
            yield o.refusal.code != 8 and 'the same plan was refused: ' + show(o)


def drain_ends(w):
    """A zone that is written off has no final list of a drain whose moves never settled."""
    return [
        ops[-1]
        for key, ops in group(w.got['watch_drain'], lambda o: (o.site, o.q.id)).items()
        if ops[-1].r.drain.state == D.FINISHED and remembers(w, *key) and (key in w.drains or key[0] not in w.written_off)
    ]


@check(lambda w: put(first(drain_ends(w), lambda o: not o.r.drain.left).r.drain, moved=10**6))
def a_finished_drain_has_its_final_count(w):
    """The watcher has had every move by the time it is shown the end, unless that job was named."""
    fed = group(w.got['watch_drain'], lambda o: (o.site, o.q.id))
    for o in drain_ends(w):
        key = o.site, o.q.id
        n = sum(len(x.r.done) for x in fed[key])
        final = w.drains[key][-1].drain
        yield (
            n != o.r.drain.moved or final.moved > o.r.drain.moved + o.r.drain.left
        ) and f'{key}: fed {n}, and shown {short(o.r.drain)}; in the end moved {final.moved}'


def unleave(w):
    o = first(drain_ends(w), lambda o: o.r.drain.moved and o.q.id[0] == 'd')
    s = first(w.seals.values(), lambda s: (s.zone, s.request_id) == (o.site, o.q.id))
    w.got['get_job'] += [
        N(
            site=o.site,
            a=a,
            b=a,
            t0=0,
            t1=0,
            replica='',
            name='',
            q='',
            refusal=None,
            r=J(job=s.job, epoch=s.epoch, status=J.RUNNING),
        )
        for a in (0, 10**12)
    ]


@check(unleave)
def a_finished_drain_left_nothing_unnamed(w):
    for o in drain_ends(w):
        if o.r.drain.plan.HasField('undoes'):
            continue
        a = min(x.a for x in w.sent['start_drain'] if x.q.plan.id == o.q.id)
        named = {j.job for p in w.drains[o.site, o.q.id] for j in p.left_jobs} | {
            j.job for x in w.got['get_drain'] if x.q.id == o.q.id for j in x.r.left_jobs
        }
        for job, chain in w.chains.items():
            epoch, phase = known(w)[o.site, job].before(a)[0] or (0, 2)
            if phase or job in named or not dict(o.r.drain.plan.labels).items() <= labels(chain[0]).items():
                continue
            stay = [epoch]  # The epochs until it is admitted elsewhere.
            while (r := w.opened.get((job, stay[-1] + 1))) and r.type != L.ADMIT:
                stay.append(r.epoch)
            held_throughout(w, '', '', 0, 0, 0)
            yield next(
                (
                    f'{job} is still here at epoch {e}: {show(x)} AFTER {show(o)}'
                    for e in stay
                    for x, _ in w.seen.get((o.site, job, e), [])
                    if x.a > o.b
                ),
                None,
            )


def undoings(w):
    return {(o.site, o.q.id): (o.q.drain.zone, o.q.drain.id) for o in w.sent['undo_drain']}


def arrival(w, r):
    return last(
        w.chains[r.job][: r.position],
        lambda x: x.type in (L.CREATE, L.ADMIT) or x.type == L.TAKEOVER and x.zone != x.peer,
    )


def misbring(w):
    s = first(w.seals.values(), lambda s: (s.zone, s.request_id) in undoings(w))
    put(w.chains[s.job][arrival(w, s).position - 1], request_id='other')


@check(misbring)
def an_undo_takes_only_what_the_drain_brought(w):
    undone = undoings(w)
    for s in w.seals.values():
        if drain := undone.get((s.zone, s.request_id)):
            brought = w.chains[s.job][arrival(w, s).position - 1]
            yield (brought.zone, brought.request_id) != drain and f'{s} came by {brought}'


@check(lambda w: [put(o.r.drain, ended_ms=1) for o in drain_ends(w)])
def a_finished_undo_left_nothing_unnamed(w):
    undone = undoings(w)
    brought = group(
        (s for s in w.seals.values() if after(w, s) and after(w, s).type == L.ADMIT),
        lambda s: (s.zone, s.request_id, s.peer),
    )
    for o in drain_ends(w):
        if drain := undone.get((o.site, o.q.id)):
            named = {
                j.job
                for p in w.drains[o.site, o.q.id] + [x.r for x in w.got['get_drain'] if x.q.id == o.q.id]
                for j in p.left_jobs
            }
            for s in brought[(*drain, o.site)]:
                if s.job in named or after(w, s).time_ms >= o.r.drain.started_ms:
                    continue
                rest = w.chains[s.job][s.position + 2 :]
                yield (
                    not any(
                        r.time_ms <= o.r.drain.ended_ms + 1000
                        for r in rest
                        if r.type in (L.RETIRE, L.TAKEOVER) or r.type == L.SEAL and (after(w, r) or r).type != L.ABORT
                    )
                    and f'{s.job} stayed: {show(o)}'
                )


def uncopied(w):
    return [x for x in w.large_drains if x['to'] not in w.standbys[x['zone']]]


def untouched(w, scene):
    """The drain's jobs that had been only in its zone, and had no Seal, when the disks were searched."""
    return [
        job
        for job in scene['jobs']
        if all(r.type in (L.CREATE, L.REASSIGN) or when(w, r) > scene['searched'] + 1 for r in w.chains[job])
    ]


@check(lambda w: [x['found'][x['to']].update(untouched(w, x)) for x in uncopied(w)])
def a_receiver_cannot_read_a_state_before_its_seal(w):
    """It needs a drain that is cancelled. The search must find the same states at the sender."""
    for x in uncopied(w):
        for job in untouched(w, x):
            yield (
                job in x['found'][x['to']]
                and f'{x["to"]} can read {job}'
                or job not in x['found'][x['zone']]
                and f'the search missed {job}'
            )


def went_ahead(w, scene):
    """The jobs that the drain moved, and whose states are on the receiver's disks only as ciphertext."""
    return {s.job for s in w.seals.values() if s.request_id == scene['name'] and after(w, s).type == L.ADMIT} - scene[
        'found'
    ][scene['to']]


@check(lambda w: [x['found'][x['to']].update(x['jobs']) for x in uncopied(w)])
def large_states_went_ahead_amid_faults(w):
    """Otherwise the record says nothing of such states."""
    for x in uncopied(w):
        yield (
            not (went_ahead(w, x) and any(0 < moved < len(x['jobs']) for _, moved in x['struck']))
            and f'{x["name"]}: {len(went_ahead(w, x))} went ahead; {x["struck"]}'
        )
