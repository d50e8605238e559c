// Bringing a destroyed sink forward (S6 to S8): one job, two zones with a worker each.
//
// The old sink need not be dead: it may be only cut off from the operator, and go on answering the
// zones that still call it. The off-site log, with its backup, lags by any amount.
// "Released" means that the database or a reader of the ledger got the payment, so money moved.
// Replies may be lost, and workers may die. No zone is restored or lies, and there are no takeovers.
// The product recovers only with an off-site log (SHIPS=1), where the claim of the log covers the database too.
#include "checker.h"

BOUND(STEPS, 3);
BOUND(MOVES, 2);
BOUND(SHIPS, 1);    // 0: there is only a backup, and money moves only from the database
BOUND(EXCUSES, 1);  // the operator may go on without a zone

RULE(ReleaseAfterShip);  // A payment is released only once its entry is in the off-site log
RULE(ClaimFirst);        // S6: the off-site log and the database are claimed before they are read
RULE(ImportsDatabase);   // S6: the database's rows are taken in
RULE(LeavesOldSink);     // S7: a zone and its workers leave the old sink before they answer
RULE(AsksWorkers);       // S7: the answer has the workers' confirmed steps
RULE(AsksStored);        // S7: and the step of the zone's stored state
RULE(ResendsRecords);    // S7: and the records that the old sink had confirmed
RULE(WaitsForAll);       // S7: nothing is paid until every zone has answered or is excused
RULE(ListsInDoubt);      // S8: a step that only a zone knew of is listed for the operator

CASE(StepInDoubt);
CASE(UnknownStepPaidAgain);

struct Sink {
  u8 last, head;
};

struct Zone {
  u8 head;       // the newest record that it has. Even ones open an epoch, in A and B by turns
  u8 confirmed;  // the newest that the old sink has confirmed to it
  u8 stored, at;  // steps in its stored state, and in its worker's
  u8 left, answered, excused;
};

struct State {
  Sink old, offSite, fresh;
  Zone z[2];
  u8 backedUp, claimed, loaded;
  u8 database;           // the last step that the old sink released
  u8 released, doubted;  // a bit for each step
  u8 listed, fed;        // and for each that the new sink has no need to release
  u8 sealedAt;
};

int holderAt(int head) { return head / 2 % 2; }
bool holds(const State& s, int z) { return s.z[z].head % 2 == 0 && holderAt(s.z[z].head) == z; }

bool serves(const State& s, int z) {
  const Zone& other = s.z[1 - z];
  return s.z[z].answered && (other.answered || other.excused || !WaitsForAll);
}

void release(State& s, int step) {
  promise("ReleasedOnce", !(s.released >> step & 1));
  s.released |= 1 << step;
}

void work(const State& s, int z, bool atFresh, Actions<State>& go) {
  const Zone& it = s.z[z];
  const Sink& sink = atFresh ? s.fresh : s.old;
  int which = atFresh ? 2 : 1, step = it.at + 1;
  auto offer = [&](Label label, auto change) { atFresh ? go.act(label, change) : go.fault(label, change); };
  if (it.head > sink.head && (!atFresh || sink.head >= it.confirmed))
    offer({"sink %d takes %c's records", which, 'A' + z}, [&](State& t) { (atFresh ? t.fresh : t.old).head = it.head; });
  if (!atFresh && it.head <= sink.head) go.fault({"sink 1 confirms %c's records", 'A' + z}, [&](State& t) { t.z[z].confirmed = it.head; });
  // A worker that has missed its Stop goes on until the sink has the Seal.
  if (sink.head % 2 || holderAt(sink.head) != z || it.head < sink.head || step > STEPS || step > sink.last + 1) return;
  if (step <= sink.last) return offer({"sink %d confirms step %d to %c", which, step, 'A' + z}, [&](State& t) { t.z[z].at++; });
  offer({"sink %d pays step %d for %c", which, step, 'A' + z}, [&](State& t) {
    (atFresh ? t.fresh : t.old).last = step;
    if (!atFresh) return;
    for (const Zone& other : s.z)
      if (!other.excused) promise("KnownNotRepaid", std::max(other.at, other.stored) < step);
    UnknownStepPaidAgain |= s.old.last >= step;
  });
}

void zone(const State& s, int z, Actions<State>& go) {
  const Zone& it = s.z[z];
  if (!it.left) work(s, z, false, go);
  if (serves(s, z)) work(s, z, true, go);
  go.fault({"%c's worker dies", 'A' + z}, [&](State& t) { t.z[z].at = it.stored; });
  if (holds(s, z)) {
    go.fault({"%c stores a checkpoint", 'A' + z}, [&](State& t) { t.z[z].stored = it.at; });
    if (it.head < 2 * MOVES) go.fault({"%c seals", 'A' + z}, [&](State& t) { t.z[z].head++, t.sealedAt = it.stored; });
  }
  int sealed = s.z[1 - z].head;
  if (sealed % 2 && sealed > it.head)
    go.act({"%c admits", 'A' + z}, [&](State& t) { t.z[z].head = sealed + 1, t.z[z].stored = t.z[z].at = s.sealedAt; });
  if (!s.loaded || it.answered) return;
  if (EXCUSES) go.fault({"the operator excuses %c", 'A' + z}, [&](State& t) { t.z[z].excused = 1; });
  go.act({"%c answers the new sink", 'A' + z}, [&](State& t) {
    t.z[z].answered = 1, t.z[z].left = LeavesOldSink, t.z[z].excused = 0;
    if (ResendsRecords) t.fresh.head = std::max(s.fresh.head, it.head);
    int known = std::max(AsksWorkers ? it.at : 0, AsksStored ? it.stored : 0);
    // Without the stored step, a worker counts only if it has got beyond that.
    if (!AsksStored && it.at == it.stored) known = 0;
    while (t.fresh.last < known) {
      t.doubted |= 1 << ++t.fresh.last, StepInDoubt = true;
      if (ListsInDoubt) t.listed |= 1 << t.fresh.last;
    }
  });
}

void actions(const State& s, Actions<State>& go) {
  for (int z : {0, 1}) zone(s, z, go);
  if (!s.claimed) {
    if (SHIPS || !s.backedUp) go.fault({"sink 1 writes to the off-site log"}, [](State& t) { t.offSite = t.old, t.backedUp = 1; });
    if (s.database < (SHIPS && ReleaseAfterShip ? s.offSite : s.old).last)
      go.fault({"sink 1 releases step %d", s.database + 1}, [](State& t) { release(t, ++t.database); });
    go.act({"the operator claims the off-site log and the database"}, [](State& t) { t.claimed = 1; });
  }
  // With shipping, the released step may have gone to a reader of the ledger, whom nobody can ask.
  if (!s.loaded && (s.claimed || !ClaimFirst))
    go.act({"sink 2 loads what survives"}, [](State& t) {
      t.loaded = 1, t.fresh = t.offSite;
      if (!SHIPS && ImportsDatabase) t.fresh.last = std::max(t.fresh.last, t.database);
      t.fed = (2 << std::min(t.fresh.last, t.database)) - 2;
    });
  for (int step = 1; step <= s.fresh.last && s.claimed; step++) {
    if ((s.doubted | s.fed) >> step & 1) continue;
    go.act({"sink 2 releases step %d", step}, [&](State& t) { t.fed |= 1 << step, release(t, step); });
    break;
  }
}

void tidy(State&) {}

// Every step was released or is on the operator's list, and the job runs at the new sink's head.
bool goal(const State& s) {
  int z = holderAt(s.fresh.head);
  return (s.released | s.listed) == (2 << STEPS) - 2 && holds(s, z) && s.z[z].head == s.fresh.head &&
         s.z[z].answered && s.z[z].at == STEPS && s.fresh.last == STEPS;
}

int main(int count, char** arguments) {
  readArguments(count, arguments);
  Search<State>().run({});
}
