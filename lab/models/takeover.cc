// T5 and T7 to T10, beside Z1 and Z5: takeovers of one job, with three zones and the sink.
//
// A site's log is one atomic step. Whatever was once sent can arrive at any later time, often or
// never. The sink may mark any zone absent while it lives, and goes on taking its records. A zone may
// be lost, rotate its keys, or be restored. A restored zone never notices, so a snapshot of running
// processes is covered.
//
// There are no steps, and a copy is only the epoch that it was made in. Senders and retiring holders
// erase at once, so T2 to T4 and T13 are not checked here. Where the real sink lets another record
// replace an Abort, this one only notes the Abort until its Return comes.
#include "checker.h"

BOUND(MOVES, 2);
BOUND(REASSIGNS, 0);
BOUND(RETIRES, 0);
BOUND(FAULTS, 1);    // absences, losses and restores, together
BOUND(RESTORES, 1);  // 0: none of them is a restore
BOUND(ROTATES, 0);   // changes of roster, after which only the writer can sign a record again
BOUND(STANDBYS, 0);  // 0: no zone names one. 1: A names B, B names C, C names A. 2: A and B name C, C names A
BOUND(STRICT, 0);    // 1: a restore does not excuse OneZoneAnEpoch. 2: nor NeverBoth

RULE(AbortWithReturn);   // Z1: the sink only notes an Abort, and takes it with its Return
RULE(AdoptsHead);        // a recovered zone continues from a head of its own that it had lost
RULE(SinkKeepsRecords);  // Z8: which the sink gives it
RULE(FetchesCopy);       // and it gets a lost state from its standby
RULE(OldRosterVerdict);  // Z5: the sink takes a verdict under an older roster from the Seal's sender
RULE(OnlyStandby);       // T7: only a standby that the holder names may take over from it
RULE(SenderDecides);     // T7: after a Seal that has no Abort, a standby waits until the sender is declared lost
RULE(SkipsAbort);        // T7: a Takeover follows the Seal, and never its Abort
RULE(RecordsFirst);      // T7: a zone that has a record which the sink could take brings that instead
RULE(WaitsForAnswer);    // T9: it does nothing else with the job until the sink has judged its Takeover
RULE(DropsOldBranch);    // T9: and once that is taken, nothing with a lower epoch
RULE(EpochJumps);        // T8: a Takeover opens a much later epoch
RULE(TakenFirst);        // T9: which runs only once the sink has taken it
RULE(EraseByEpoch);      // a copy is erased only for an epoch above its own

CASE(SenderTakesBack);
CASE(VoidAdmit);

constexpr int kZones = 3, kMax = 16, kJump = 16, kNone = 255;
enum : u8 { kCreate, kSeal, kAdmit, kAbort, kReturn, kReassign, kTakeover, kRetire };
const char* const kTypes[] = {"Create", "Seal", "Admit", "Abort", "Return", "Reassign", "Takeover", "Retire"};
enum : u8 { kWell, kWasAbsent, kLostData };

struct Record {
  u8 type : 3, zone : 2, peer : 2;
  u8 oldRoster : 1;
  u8 done : 1;   // Seal: a caller may have heard "done"
  u8 noted : 7;  // Abort: the sink has its hash
  u8 epoch, previous;
};

struct Zone {
  uint16_t log;  // the records that it wrote or heard
  u8 dead : 1, absent : 1, restored : 1, fate : 5;
  u8 copy;  // the epoch for which it keeps a state, or 0
};

struct State {
  Record r[kMax];
  Zone z[kZones];
  u8 count, head, moves : 2, reassigns : 2, retires : 2, rotates : 2, faults;
};

int name(int zone) { return 'A' + zone; }
int standbyOf(int z) { return !STANDBYS ? -1 : STANDBYS == 1 || z == 2 ? (z + 1) % kZones : 2; }
bool opens(Record r) { return r.type != kSeal && r.type != kAbort && r.type != kRetire; }
bool isVerdict(Record r) { return r.type == kAdmit || r.type == kAbort; }
bool logged(const State& s, int z, int i) { return s.z[z].log >> i & 1; }
bool away(const State& s, int z) { return s.z[z].absent || s.z[z].dead; }
bool anyRestored(const State& s) { return s.z[0].restored || s.z[1].restored || s.z[2].restored; }

bool leadsTo(const State& s, int i, int end) {
  while (end != kNone && end != i) end = s.r[end].previous;
  return end == i;
}
bool taken(const State& s, int i) { return leadsTo(s, i, s.head); }
int position(const State& s, int i) { return i ? 1 + position(s, s.r[i].previous) : 0; }

// Unconfirmed records travel with a Seal, so a zone has all that come before one of its own.
bool has(const State& s, int z, int i) {
  for (int j = i; j < s.count; j++)
    if (logged(s, z, j) && leadsTo(s, i, j)) return true;
  return false;
}
bool someoneHas(const State& s, int i) { return has(s, 0, i) || has(s, 1, i) || has(s, 2, i); }

int child(const State& s, int i, auto test) {
  for (int j = i + 1; j < s.count; j++)
    if (s.r[j].previous == i && test(j)) return j;
  return -1;
}
bool loggedChild(const State& s, int z, int i, auto test) {
  return child(s, i, [&](int j) { return logged(s, z, j) && test(s.r[j]); }) > 0;
}
bool any(Record) { return true; }

int opening(const State& s, int i) { return opens(s.r[i]) ? i : opening(s, s.r[i].previous); }
bool names(Record r, int z) { return r.zone == z || standbyOf(r.zone) == z; }
bool runs(const State& s, int i) {
  return opens(s.r[i]) && (s.r[i].type != kTakeover || !TakenFirst || taken(s, i));
}

// Whether its own Takeover, or a later Admit, keeps the zone from acting on this record.
bool blocked(const State& s, int z, int i) {
  for (int j = 1; j < s.count; j++) {
    if (s.r[j].zone != z || !logged(s, z, j)) continue;
    if (s.r[j].type == kAdmit && opens(s.r[i]) && !leadsTo(s, s.head, i) && s.r[i].epoch < s.r[j].epoch) return true;
    if (s.r[j].type != kTakeover) continue;
    if (taken(s, j) ? DropsOldBranch && s.r[i].epoch < s.r[j].epoch : WaitsForAnswer && !leadsTo(s, j, i)) return true;
  }
  return false;
}

void write(State& s, int z, int previous, u8 type, int epoch, int peer = 0) {
  needs(s.count < kMax);
  s.z[z].log |= 1 << s.count;
  s.r[s.count++] = {type, u8(z), u8(peer), 0, 0, 0, u8(epoch), u8(previous)};
}
void keep(State& s, int z, u8 epoch) { s.z[z].copy = std::max(s.z[z].copy, epoch); }

bool certified(const State& s, int i) {
  Record r = s.r[i];
  return !r.oldRoster || logged(s, r.zone, i) || (OldRosterVerdict && isVerdict(r) && logged(s, r.peer, i));
}
int notedAbort(const State& s, int seal) {
  return child(s, seal, [&](int j) { return s.r[j].noted; });
}

bool mayTakeOver(const State& s, int after, int z) {
  Record r = s.r[after];
  int holder = s.r[opening(s, after)].zone;
  bool standby = z != holder && (z == standbyOf(holder) || !OnlyStandby);
  if (r.type == kRetire || away(s, z)) return false;
  if (r.type != kSeal) return standby && away(s, holder);
  if (z == holder) return away(s, r.peer);
  if (!standby || !away(s, holder)) return false;
  return notedAbort(s, after) > 0 || (away(s, r.peer) && (s.z[holder].dead || !SenderDecides));
}

void sink(const State& s, Actions<State>& go) {
  static const std::string formats[] = {
#define F(type) std::string("the sink takes %c's ") + kTypes[type] + " (epoch %d)"
      F(0), F(1), F(2), F(3), F(4), F(5), F(6), F(7)};
  for (int i = 1; i < s.count; i++) {
    Record r = s.r[i], before = s.r[r.previous];
    if (r.previous != s.head && !(before.noted && before.previous == s.head)) continue;
    if (!certified(s, i) || (r.type == kTakeover && !mayTakeOver(s, r.previous, r.zone))) continue;
    bool onlyNotes = r.type == kAbort && AbortWithReturn;
    Label label{onlyNotes ? "the sink notes %c's Abort" : formats[r.type].c_str(), name(r.zone), r.epoch};
    auto take = [&](State& t) {
      if (onlyNotes) return void(t.r[i].noted = 1);
      t.head = i;
      if (r.type != kTakeover) return;
      promise("StaysWhereAllowed", names(s.r[opening(s, s.head)], r.zone));
      SenderTakesBack |= before.type == kSeal && r.zone == before.zone;
      VoidAdmit |= child(s, s.head, [&](int j) { return s.r[j].type == kAdmit; }) > 0;
    };
    someoneHas(s, i) ? go.act(label, take) : go.fault(label, take);
  }
}

void holder(const State& s, int z, int i, Actions<State>& go) {
  Record r = s.r[i];
  int me = name(z), standby = standbyOf(z);
  for (int to = 0; to < kZones && s.moves < MOVES; to++)
    if (to != z)
      go.fault({"%c seals to %c", me, name(to)}, [&](State& t) { t.moves++, write(t, z, i, kSeal, r.epoch, to); });
  if (s.reassigns < REASSIGNS)
    go.fault({"%c reassigns", me}, [&](State& t) { t.reassigns++, write(t, z, i, kReassign, r.epoch + 1); });
  if (s.retires < RETIRES)
    go.fault({"%c retires the job, and erases it", me},
             [&](State& t) { t.retires++, write(t, z, i, kRetire, r.epoch), t.z[z].copy = 0; });
  if (standby >= 0 && taken(s, i) && !s.z[standby].dead)
    go.act({"%c sends %c a copy", me, name(standby)}, [&](State& t) { keep(t, standby, r.epoch); });
}

void receiver(const State& s, int z, int i, Actions<State>& go) {
  Record r = s.r[i];
  if (loggedChild(s, z, i, isVerdict)) return;
  // A zone that holds the job refuses it, unless the sink has shown its own branch to be void.
  bool holds = false;
  for (int k = 0; k < s.count; k++)
    holds |= s.r[k].zone == z && logged(s, z, k) && opens(s.r[k]) && leadsTo(s, s.head, k) && !loggedChild(s, z, k, any);
  if (!holds)
    go.fault({"%c admits, and runs epoch %d", name(z), r.epoch + 1},
             [&](State& t) { write(t, z, i, kAdmit, r.epoch + 1, r.zone), keep(t, z, r.epoch + 1); });
  Label label{"%c aborts the Seal of epoch %d", name(z), r.epoch};
  auto abort = [&](State& t) { write(t, z, i, kAbort, r.epoch, r.zone); };
  someoneHas(s, i) || (SinkKeepsRecords && taken(s, i)) ? go.act(label, abort) : go.fault(label, abort);
}

void sender(const State& s, int z, int i, Actions<State>& go) {
  Record r = s.r[i];
  if (loggedChild(s, z, i, isVerdict)) return;
  for (int j = i + 1; j < s.count; j++) {
    if (s.r[j].previous != i || !isVerdict(s.r[j])) continue;
    bool admitted = s.r[j].type == kAdmit;
    Label label{admitted ? "%c hears of the Admit" : "%c hears of the Abort, and returns", name(z)};
    auto hear = [&](State& t) {
      t.z[z].log |= 1 << j;
      if (!admitted) write(t, z, j, kReturn, r.epoch + 1);
      if (admitted && standbyOf(r.peer) != z && s.z[z].copy <= r.epoch) t.z[z].copy = 0;
    };
    someoneHas(s, j) ? go.act(label, hear) : go.fault(label, hear);
  }
}

// An old head would give a record that is void at once, so only the present one is offered.
void takeOver(const State& s, int z, Actions<State>& go) {
  if (!s.z[z].copy || !mayTakeOver(s, s.head, z)) return;
  Record head = s.r[s.head];
  int abort = notedAbort(s, s.head), after = abort > 0 && !SkipsAbort ? abort : s.head;
  if (loggedChild(s, z, after, [](Record r) { return r.type == kTakeover; })) return;
  if (RecordsFirst && child(s, s.head, [&](int j) { return has(s, z, j) && certified(s, j) && !s.r[j].noted; }) > 0) return;
  int epoch = EpochJumps ? (head.epoch / kJump + 1) * kJump : head.epoch + 1;
  go.act({"%c writes a Takeover (epoch %d)", name(z), epoch},
         [&](State& t) { write(t, z, after, kTakeover, epoch), keep(t, z, head.epoch); });
}

void recover(const State& s, int z, Actions<State>& go) {
  Record head = s.r[s.head];
  int standby = standbyOf(z);
  if (s.r[opening(s, s.head)].zone != z || head.type == kRetire) return;
  if (FetchesCopy && s.z[z].restored && !s.z[z].copy && standby >= 0 && s.z[standby].copy)
    go.act({"%c fetches its standby's copy", name(z)}, [&](State& t) { keep(t, z, head.epoch); });
  if (!AdoptsHead || logged(s, z, s.head) || !s.z[z].copy) return;
  if (opens(head))
    go.act({"%c adopts the head, and reassigns", name(z)}, [&](State& t) {
      t.z[z].log |= 1 << s.head, keep(t, z, head.epoch), write(t, z, s.head, kReassign, head.epoch + 1);
    });
  else if (head.type == kSeal && SinkKeepsRecords)
    go.act({"%c adopts its Seal", name(z)}, [&](State& t) { t.z[z].log |= 1 << s.head, keep(t, z, head.epoch); });
}

// By any record that the sink has ever taken, since its answer may be old.
bool copyIsDead(const State& s, int z) {
  for (int i = s.head; i != kNone && s.z[z].copy; i = s.r[i].previous)
    if (s.r[i].type == kRetire ||
        (opens(s.r[i]) && !names(s.r[i], z) && (EraseByEpoch ? s.r[i].epoch > s.z[z].copy : i == s.head)))
      return true;
  return false;
}

void faults(const State& s, int z, Actions<State>& go) {
  auto suffer = [&](Label label, u8 fate, auto change) {
    go.fault(label, [&](State& t) { t.faults++, t.z[z].fate = std::max<u8>(t.z[z].fate, fate), change(t.z[z]); });
  };
  if (!s.z[z].absent)
    suffer({"%c is marked absent, and does not know", name(z)}, kWasAbsent, [](Zone& t) { t.absent = 1; });
  suffer({"%c is destroyed, and declared lost", name(z)}, kLostData,
         [](Zone& t) { t.dead = 1, t.log = t.copy = t.absent = 0; });
  // The backup ends before any position. It may have the present copy, an old one, or none.
  for (int end = 0; end <= s.count && RESTORES; end++) {
    uint16_t log = 0;
    bool boundary = end == s.count;
    u8 old = z == 0 || z == standbyOf(0);
    for (int i = 0; i < s.count; i++) {
      if (!logged(s, z, i)) continue;
      boundary |= position(s, i) == end;
      // The sender logs an Abort and its Return in one entry.
      if (position(s, i) + (s.r[i].type == kAbort && s.r[i].peer == z) >= end) continue;
      log |= 1 << i;
      if (s.r[i].zone == z && s.r[i].type == kAdmit) old = std::max(old, s.r[i].epoch);
    }
    for (int copy : {0, int(old)})
      if (boundary && (copy || !log))
        suffer({"%c is restored to before position %d (copy: %d)", name(z), end, !!copy}, kLostData,
               [&](Zone& t) { t.log = log, t.copy = copy, t.restored = 1; });
  }
}

void actions(const State& s, Actions<State>& go) {
  sink(s, go);
  for (int z = 0; z < kZones; z++) {
    if (s.z[z].dead) continue;
    if (s.faults < FAULTS) faults(s, z, go);
    if (s.rotates < ROTATES)
      go.fault({"%c rotates its keys", name(z)}, [&](State& t) {
        t.rotates++;
        for (int i = 1; i < s.count; i++) t.r[i].oldRoster |= s.r[i].zone == z;
      });
    if (s.z[z].absent) go.act({"the sink hears %c again", name(z)}, [&](State& t) { t.z[z].absent = 0; });
    for (int i = 0; i < s.count; i++) {
      Record r = s.r[i];
      if (blocked(s, z, i)) continue;
      if (r.type == kSeal && r.peer == z) receiver(s, z, i, go);
      if (r.zone != z || !logged(s, z, i)) continue;
      if (r.type == kSeal) sender(s, z, i, go);
      if (runs(s, i) && s.z[z].copy && !loggedChild(s, z, i, any)) holder(s, z, i, go);
    }
    takeOver(s, z, go);
    recover(s, z, go);
    if (copyIsDead(s, z)) go.act({"%c erases its copy", name(z)}, [&](State& t) { t.z[z].copy = 0; });
  }
}

void checkMove(State& s, int i) {
  Record& r = s.r[i];
  if (taken(s, i) && logged(s, r.zone, i) && loggedChild(s, r.zone, i, [](Record v) { return v.type == kAdmit; }))
    r.done = 1;
  int next = child(s, i, [&](int j) { return taken(s, j); });
  if (!r.done || next < 0) return;
  if (s.r[next].type == kAdmit) return void(r.done = 0);  // nothing can go wrong now
  // Only if one end lost its data, and the other did or was absent.
  promise("DoneKept", s.z[r.zone].fate + s.z[r.peer].fate >= kWasAbsent + kLostData);
  promise("NeverBoth", s.r[next].type != kAbort || (STRICT != 2 && s.z[r.zone].restored && s.z[r.peer].restored));
}

// Numbers the records in one fixed order, and drops void Takeovers, which can do nothing.
void renumber(State& s) {
  int order[kMax] = {0}, place[kMax] = {0}, count = 1;
  for (int at = 0; at < count; at++) {
    int first = count, i = order[at];
    for (int j = i + 1; j < s.count; j++) {
      if (s.r[j].previous != i) continue;
      if (taken(s, j)) s.r[j].oldRoster = 0;
      if (taken(s, i) && i != s.head) s.r[j].noted = 0;
      // A Takeover cites one absence, and is refused for ever once that has ended.
      bool isVoid = s.r[j].type == kTakeover && !taken(s, j) &&
                    !(leadsTo(s, s.head, i) && mayTakeOver(s, i, s.r[j].zone));
      if (!(isVoid && TakenFirst)) order[count++] = j;
    }
    std::stable_sort(order + first, order + count, [&](int a, int b) { return memcmp(s.r + a, s.r + b, 3) < 0; });
  }
  State old = s;
  memset(s.r, 0, sizeof s.r);
  for (Zone& z : s.z) z.log = 0;
  for (int at = 0; at < count; at++) {
    place[order[at]] = at;
    s.r[at] = old.r[order[at]];
    if (at) s.r[at].previous = place[s.r[at].previous];
    for (int z = 0; z < kZones; z++) s.z[z].log |= logged(old, z, order[at]) << at;
  }
  s.count = count, s.head = place[old.head];
}

void tidy(State& s) {
  for (int i = 0; i < s.count; i++) {
    if (s.r[i].type == kSeal) checkMove(s, i);
    for (int j = 0; j < i && (STRICT == 1 || !anyRestored(s)); j++)
      if (s.r[i].epoch == s.r[j].epoch && s.r[i].zone != s.r[j].zone)
        promise("OneZoneAnEpoch", !runs(s, i) || !runs(s, j));
  }
  // A holder that has kept its data has the state, until it lets the job go.
  Record head = s.r[s.head];
  const Zone& it = s.z[head.zone];
  if (opens(head) && !it.dead && !anyRestored(s) && !loggedChild(s, head.zone, s.head, any))
    promise("HolderHasCopy", it.copy);
  renumber(s);
}

// The job has ended or runs at the head, and no other zone keeps it. Or its holder and standby have
// both lost the state. After a restore, a dead copy may stay until the next epoch.
bool goal(const State& s) {
  Record head = s.r[s.head], last = s.r[opening(s, s.head)];
  int standby = standbyOf(last.zone);
  bool ended = head.type == kRetire, harmed = anyRestored(s) || s.z[0].dead || s.z[1].dead || s.z[2].dead;
  if (!ended && harmed && !s.z[last.zone].copy && (standby < 0 || !s.z[standby].copy)) return true;
  for (int z = 0; z < kZones; z++)
    if (s.z[z].absent || (s.z[z].copy && (ended || (!names(last, z) && !anyRestored(s))))) return false;
  return ended || (opens(head) && s.z[head.zone].copy && logged(s, head.zone, s.head) &&
                   !loggedChild(s, head.zone, s.head, any));
}

int main(int count, char** arguments) {
  readArguments(count, arguments);
  State first{};
  first.r[0] = {kCreate, 0, 0, 0, 0, 0, 1, kNone};  // A holds the job
  first.count = first.z[0].log = first.z[0].copy = 1;
  if (STANDBYS) first.z[standbyOf(0)].copy = 1;
  Search<State>().run(first);
}
