#!/usr/bin/env python3
"""Checks that the example jobs' payments reached the bank once, and their rejections the jobs.

It shares no code with Custody, and does not trust the ids: it knows a payment by its reference,
in which each job counts its own payments. README.md says how to gather the directory that it reads.
"""

import json
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path

TERMS = ("job", "step", "payer", "payee", "amount", "currency", "reference")


def rows(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def terms(payment):
    return tuple(str(payment[term]) for term in TERMS)


def number(payment):
    return int(re.search(r"#(\d+)", payment["reference"]).group(1))


def check_each_is_paid_once(bank, settled):
    """A job's payments are numbered from 1. Each is at the bank or settled by hand, and not both."""
    numbers = defaultdict(Counter)
    for payment in bank:
        numbers[payment["job"]][number(payment)] += 1
    for job, step in settled:
        numbers[job][step] += 1  # Only rent has steps in doubt, and it pays once in each step.
    for job, counts in numbers.items():
        for each in range(1, max(counts) + 1):
            if counts[each] != 1:
                yield f"payment #{each} of {job} was made {counts[each]} times"


def check_against_the_ledger(bank, owed):
    at_bank = {payment["id"]: terms(payment) for payment in bank}
    in_ledger = {payment["id"]: terms(payment) for payment in owed}
    if len(in_ledger) < len(owed):
        yield "the ledger gives two payments one id"
    for key in sorted(at_bank.keys() | in_ledger.keys()):
        if at_bank.get(key) != in_ledger.get(key):
            yield f"{key} is {at_bank.get(key)} at the bank, and {in_ledger.get(key)} in the ledger"


def check_ids(bank):
    for payment in bank:
        known = payment["reference"].partition(" as ")[2]
        if len(payment["id"]) > 35 or known not in ("", payment["id"]):
            yield f"{payment['id']} is too long, or its job knew it as '{known}'"


def check_order(bank, released):
    last = Counter()
    for payment in bank:
        job, step = payment["job"], payment["step"]
        if (job, step) not in released:
            if step < last[job]:
                yield f"step {step} of {job} came after step {last[job]}"
            last[job] = step


def check_rejections(bank, heard, kept):
    """A job that takes instructions hears each one once. Any other job's are kept once."""
    told = Counter((job, key) for job, keys in heard.items() for key in keys)
    told.update((answer["job"], answer["id"]) for answer in kept)
    rejected = Counter((it["job"], it["id"]) for it in bank if it["outcome"] == "rejected")
    for job, key in sorted(told.keys() | rejected.keys()):
        if told[job, key] != rejected[job, key]:
            yield f"{key} was rejected {rejected[job, key]} times, and told {told[job, key]} times"
    for answer in kept:
        if answer["job"] in heard:
            yield f"{answer['job']} takes instructions, but has not heard of {answer['id']}"


def main(directory):
    bank = rows(directory / "books.jsonl")
    in_doubt = rows(directory / "in-doubt.jsonl")
    released = [it for it in in_doubt if "released by" in it["state"]]
    settled = {(it["job"], it["step"]) for it in in_doubt if it["state"].startswith("settled")}
    heard = {file.stem: file.read_text().split() for file in directory.glob("*.heard")}
    findings = [
        *(f"{it['id']} is still in doubt" for it in in_doubt if it["state"] == "open"),
        *check_each_is_paid_once(bank, settled),
        *check_against_the_ledger(bank, rows(directory / "payments.jsonl") + released),
        *check_ids(bank),
        *check_order(bank, {(it["job"], it["step"]) for it in released}),
        *check_rejections(bank, heard, rows(directory / "answers.jsonl")),
    ]
    if findings or not bank:
        sys.exit("\n".join(findings) or "the bank has no payment")
    rejected = sum(it["outcome"] == "rejected" for it in bank)
    print(
        f"Each of {len(bank)} payments reached the bank once, and in order.",
        f"{len(released)} were released, and {len(settled)} more were settled by hand.",
        f"Jobs heard {sum(map(len, heard.values()))} of {rejected} rejections, and the rest are kept.",
    )


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit("usage: check.py DIRECTORY")
    main(Path(sys.argv[1]))
