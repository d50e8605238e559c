// R12: the rule for wrong clocks. calendar.cc has the rounds in which they are read.
//
// True time runs in whole units. Any of three machines may have its wall clock set, miss a unit
// while it is suspended, or reboot. The leader compares the clocks of any majority at any time, and
// a replica that it awaits answers in the end. One job waits for a delay or for an instant.
// Most zones count on rightly from the time that the shard last had.
#include "checker.h"

BOUND(END, 4);       // of true time
BOUND(FAULTS, 3);    // each acts on any set of machines
BOUND(BELIEVED, 1);  // the hour
BOUND(ERROR, 2);     // the most by which a wall clock is wrong
BOUND(INSTANT, 0);   // 1: the job names an instant, and not a delay
BOUND(OPERATOR, 1);  // 0: there is none, and so every fault must be smaller than BELIEVED

RULE(Counts);           // time is counted on monotonic clocks, and not read from wall clocks
RULE(PaysOn);           // a jump holds up no payment
RULE(FollowsSmall);     // the date follows a jump within BELIEVED
RULE(DoubtsLarge);      // and no larger one
RULE(AsksZones);        // unless most counts agree, no more time has passed than the zones say
RULE(AsksForSurvivor);  // even if one machine has run on
RULE(MovesBack);        // a due time moves back with the date, even to before where it began
RULE(AwaitsReplica);    // and unless they confirm a time, every replica is heard
RULE(InstantByCount);   // an instant waits until the time to it has been counted
RULE(InstantByDate);    // and until the date has reached it

CASE(PaidUnderDoubt);
CASE(PaidAfterEveryReboot);

constexpr int kDelay = 2, kZero = 32, kNone = 0;

// Times and offsets are stored with kZero added.
struct State {
  u8 now, faults;
  u8 wall[3];
  u8 count[3];           // monotonic clock plus origin, or kNone
  u8 offset, noted;      // in the note
  u8 zones;              // the count as most zones have it
  u8 doubt;              // in the leader's memory
  u8 due, begunAt;       // in the job's row: by the count, and the offset when it began
  u8 instant, paid;
  u8 rightDue;           // by true time
  u8 mayBeLate, allRebooted;  // the exceptions that the manual makes
};

int date(const State& s, int count) { return count + s.offset - kZero; }

// What two of the machines agree on, or kNone.
int agreed(const u8* values, unsigned who) {
  for (int a = 0; a < 3; a++)
    for (int b = 0; b < a; b++)
      if (who >> a & who >> b & 1 && values[a] == values[b] && values[a]) return values[a];
  return kNone;
}

// Returns the count that the leader settles on, or kNone.
int settle(State& s, unsigned who, bool accepted) {
  int wall = agreed(s.wall, who), asCount = wall - s.offset + kZero;
  if (!Counts) return wall ? asCount : kNone;
  if (int most = agreed(s.count, who)) return most;
  if (!wall) return kNone;
  int own = 255;
  for (int r = 0; r < 3; r++)
    if (who >> r & 1 && s.count[r] >= s.noted && own != asCount)
      own = s.count[r] == asCount ? asCount : std::min<int>(own, s.count[r]);
  bool survived = own != 255;
  if (!survived) own = asCount;
  int zones = AsksZones && (AsksForSurvivor || !survived) ? s.zones : own;
  if (AwaitsReplica && who != 7 && own != s.zones) return kNone;
  if (std::abs(own - zones) > BELIEVED && !accepted) return kNone;
  return std::max<int>(s.noted, std::min(own, zones));
}

int compare(State& s, unsigned who, bool accepted) {
  int count = settle(s, who, accepted), wall = agreed(s.wall, who);
  if (!count) return kNone;
  s.noted = s.zones = count;
  for (int r = 0; r < 3; r++)
    if (who >> r & 1) s.count[r] = count;
  if (wall) {
    int jump = wall - date(s, count);
    bool follows = accepted || (std::abs(jump) <= BELIEVED ? FollowsSmall && PaysOn : !DoubtsLarge);
    if (follows) s.offset += jump;
    s.doubt = jump != 0 && !follows;
    promise("NoWildDate", accepted || !follows || std::abs(jump) <= BELIEVED);
  }
  return count;
}

void step(State& s, int count) {
  if (s.doubt && !PaysOn) return;
  if (!s.due) {
    s.due = count + kDelay, s.begunAt = s.offset, s.rightDue = s.now + kDelay;
    if (!INSTANT) return;
    s.instant = s.rightDue, s.due = s.instant - s.offset + kZero;
    return;
  }
  bool byCount = count >= s.due + (MovesBack ? 0 : std::max(0, s.begunAt - s.offset));
  bool byDate = date(s, count) >= s.instant;
  if (INSTANT ? (InstantByCount && !byCount) || (InstantByDate && !byDate) : !byCount) {
    promise("NotLate", INSTANT || s.now < s.rightDue + s.mayBeLate);
    return;
  }
  // Nothing can save an instant from a date that was ahead both when it was named and now.
  bool wasAndIsAhead = INSTANT && s.begunAt > kZero && date(s, count) > s.now;
  promise("NeverEarly", s.now >= s.rightDue || wasAndIsAhead);
  PaidUnderDoubt |= s.doubt || !OPERATOR;
  PaidAfterEveryReboot |= s.allRebooted || !OPERATOR;
  s.paid = 1;
}

void tick(State& s, unsigned suspended) {
  s.now++, s.zones++;
  for (int r = 0; r < 3; r++) s.wall[r]++, s.count[r] += s.count[r] && !(suspended >> r & 1);
}

void reboot(State& s, unsigned who) {
  for (int r = 0; r < 3; r++)
    if (who >> r & 1) s.count[r] = kNone;
  // A machine whose count is behind the note was suspended and has been silent since. The manual
  // counts it as rebooted too.
  if (std::ranges::max(s.count) >= s.noted) return;
  s.allRebooted = 1;
  s.mayBeLate = 2 * END + 2 * ERROR;
}

void faults(const State& s, Actions<State>& go) {
  for (unsigned who = 1; who <= 7; who++) {
    for (int error = -ERROR; error <= ERROR; error++)
      go.fault({"the wall clocks in set %d are set %d ahead", int(who), error}, [&](State& t) {
        t.faults++;
        for (int r = 0; r < 3; r++)
          if (who >> r & 1) t.wall[r] = t.now + error;
      });
    if (s.now < kZero + END)
      go.fault({"the machines in set %d are suspended for a unit", int(who)},
               [&](State& t) { t.faults++, t.mayBeLate++, tick(t, who); });
    if (OPERATOR)
      go.fault({"the machines in set %d reboot", int(who)},
               [&](State& t) { t.faults++, reboot(t, who); });
  }
}

bool areClocksRight(const State& s) { return std::ranges::count(s.wall, s.now) == 3; }

void actions(const State& s, Actions<State>& go) {
  if (s.now < kZero + END) go.act({"a unit passes"}, [](State& t) { tick(t, 0); });
  if (s.faults < FAULTS) faults(s, go);
  if (!areClocksRight(s))
    go.act({"the clocks are set right"}, [](State& t) { std::ranges::fill(t.wall, t.now); });
  else if (OPERATOR)
    go.act({"the operator accepts the clocks"}, [](State& t) { compare(t, 7, true); });
  for (unsigned who : {3, 5, 6, 7}) {
    go.act({"the clocks in set %d are compared", int(who)},
           [&](State& t) { compare(t, who, false); });
    if (!s.paid)
      go.act({"the job writes, and the clocks in set %d are compared", int(who)}, [&](State& t) {
        if (int count = compare(t, who, false)) step(t, count);
      });
  }
}

void tidy(State&) {}

// The shard knows the true date, and doubts nothing. NotLate covers the job.
bool goal(const State& s) {
  int count = agreed(s.count, 7);
  return count && date(s, count) == s.now && !s.doubt;
}

int main(int count, char** arguments) {
  readArguments(count, arguments);
  needs(END + 3 * ERROR * FAULTS < kZero);
  State first{};
  first.now = first.offset = first.noted = first.zones = kZero;
  std::ranges::fill(first.wall, kZero);
  std::ranges::fill(first.count, kZero);
  Search<State>().run(first);
}
