"""P165 and P169: files of jobs and of instructions, run again and again."""

import json

from api import Z
from record import check, first, group, labels, put

from .live_jobs import inboxes, lost_jobs, skipped


def succeeded(x):
    return any(not run['code'] for run in x['runs'])


def imports(w):
    return [x for x in w.files if 'jobs' in x]


def sends(w):
    return [x for x in w.files if 'rows' in x]


@check(lambda w: put(w.chains[first(w.imported, lambda job: job in w.chains)][0], zone='z09'))
def an_import_makes_each_job_as_its_row_says(w):
    """The check of each step covers its state."""
    for x in imports(w):
        for q, zone in zip(map(Z.CreateJobRequest.FromString, x['jobs']), x['zones']):
            r = w.chains.get(q.job, [None])[0]
            yield (succeeded(x) if not r else (r.zone, r.kind, labels(r)) != (zone, q.kind, dict(q.labels))) and f'{q.job}: {r}'


@check(lambda w: first(w.files, succeeded)['runs'].append(dict(code=0, out='{"outcomes": {"imported": 99}}')))
def a_repeated_file_does_nothing_twice(w):
    """No row is called new in two runs, and no run takes an earlier run's job or key for another's."""
    for x in w.files:
        outcomes = [json.loads(run['out'])['outcomes'] for run in x['runs'] if run['out'].strip().endswith('}')]
        new = sum(o.get('imported', 0) + o.get('sent', 0) for o in outcomes)
        yield (new > len(x.get('jobs') or x['rows']) or any('id taken' in o for o in outcomes)) and f'{x["t0"]:.1f}: {outcomes}'
        yield next((run['out'][:300] for run in x['runs'] if 'another body' in run['out']), None)


@check(lambda w: first(sends(w), succeeded)['rows'].reverse())
def a_file_of_instructions_keeps_its_order(w):
    """Each job consumes the beginning of its rows, and all of them if a run succeeded, but for as many as were skipped."""
    consumed = inboxes(w)
    skips = group(skipped(w), lambda key: key[0])
    for x in sends(w):
        for job, rows in group(x['rows'], lambda row: row[0]).items():
            keys = [key for _, key in rows]
            got = [e for e in consumed.get(job, []) if e.payer in keys]
            places = [keys.index(e.payer) for e in got]
            whole = succeeded(x) and job not in lost_jobs(w) | w.stranded
            yield (
                places != sorted(set(places))
                or (len(keys) if whole else max(places, default=-1) + 1) - len(places) > len(skips[job])
            ) and f'{job} consumed the rows {places} of {len(keys)}, sent at {x["t0"]:.1f}'
