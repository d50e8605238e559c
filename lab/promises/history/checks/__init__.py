"""Importing this package registers every check."""

from . import (  # noqa: F401
    calls,
    commands,
    delivery,
    disasters,
    drains,
    ledger,
    lineages,
    live_jobs,
    payments,
    policies,
    waits,
)
