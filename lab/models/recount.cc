// R12: how a shard keeps its count of the time, and gets it back from its zones. clocks.cc has the
// single machines, the date and the jobs.
//
// Each clock is kept as its distance from the true time. A schedule may begin at any moment, so no
// step is early if the count never gains. The zones are those that answer. Each may go untold for
// any time, get a new leader, and say anything of either of its clocks.
#include "checker.h"

BOUND(ZONES, 2);
BOUND(FAULTS, 4);
BOUND(FORMAT, 6);  // at the start. Before 6, only the leader knows each origin and what is untold

RULE(TakesOutSlew);    // what NTP adds to a monotonic clock is not counted
RULE(SlowerClock);     // and what it takes away is not added back
RULE(DoubtsSleep);     // a suspension that the kernel timed loses the count
RULE(UntoldLeap);      // time that may be lost is taken off each zone's until it is told
RULE(UntoldSlew);      // and so is time that NTP took away
RULE(UntoldOutage);    // or that the shard went without as it got its count back
RULE(MostZones);       // more than half of the zones must have reached a time
RULE(WaitsOnTie);      // if exactly half have, the shard waits
RULE(BorneOut);        // a zone's count stands only if another clock says the same
RULE(WallConfirms);    // a zone's wall clock only confirms a time, and sets no earlier one
RULE(Measured);        // and only if the shard has compared it with the count
RULE(DoubtsSurvivor);  // a machine that ran on needs that consent too
RULE(CitesNote);       // an unmeasured zone's count stands only if it is from the newest note
RULE(NewLeaderNotes);  // and each leader begins with a new note
RULE(ToldFirst);       // a zone is not measured while its count is ahead

CASE(Confirmed);
CASE(Overruled);

constexpr int kZero = 32, kNone = 0;

// Each value is stored with kZero added.
struct Zone {
  u8 count, wall;
  u8 origin, untold;  // in the shard's note
  u8 wrong;           // a clock of its was set since it was last told
  u8 stale;           // the shard has made a new note since then
};

struct State {
  u8 faults;
  u8 unfinalized;
  u8 count;  // by most machines, or the last that they had
  u8 lost;
  u8 wall;
  u8 survivor;  // the count of the remaining machine, which may have been silent for long
  Zone zones[3];
};

int byWall(const Zone& z) { return z.wall + (z.origin ? z.origin - kZero : 0) - z.untold; }

int timeOf(const Zone& z) { return z.count ? z.count - z.untold : byWall(z); }

bool doesAnotherSay(const State& s, const Zone& z, int time) {
  return std::any_of(s.zones, s.zones + ZONES,
                     [&](const Zone& other) { return &other != &z && timeOf(other) == time; });
}

int voteByWall(const State& s, const Zone& z, int own) {
  if (s.survivor && !DoubtsSurvivor) return own - z.untold;
  int time = byWall(z);
  if ((Measured && !z.origin) || (WallConfirms && time < std::min<int>(own, s.wall))) return kNone;
  if (time < own) return std::min<int>(time, s.wall);
  if (z.wall == s.wall) return own;
  return time == own || doesAnotherSay(s, z, time) ? time : kNone;
}

int vote(const State& s, const Zone& z, int own) {
  if (!z.count) return voteByWall(s, z, own);
  int time = timeOf(z);
  bool stands = !BorneOut || time == byWall(z) || time == own || doesAnotherSay(s, z, time);
  return stands ? time : std::min(time, voteByWall(s, z, own));
}

bool doTwoClocksGainAlike(const State& s, int own) {
  std::vector<int> times{own, s.wall};
  for (int z = 0; z < ZONES; z++) {
    if (s.zones[z].wall == s.wall) return true;
    times.push_back(byWall(s.zones[z]));
    if (s.zones[z].count) times.push_back(timeOf(s.zones[z]));
  }
  return std::ranges::any_of(
      times, [&](int time) { return time > s.count && std::ranges::count(times, time) > 1; });
}

void makeANote(State& s) {
  for (int z = 0; z < ZONES; z++) s.zones[z].stale = s.unfinalized;
}

void mayHaveLost(State& s, int units) {
  for (int z = 0; z < ZONES; z++) s.zones[z].untold += s.zones[z].origin ? units : 0;
  if (units) makeANote(s);
}

void elect(State& s) {
  for (int z = 0; z < ZONES; z++) s.zones[z].origin = s.zones[z].untold = 0;
  if (NewLeaderNotes && !s.lost) makeANote(s);
}

int reached(std::vector<int> votes, int own) {
  if (votes.empty()) return kNone;
  std::ranges::sort(votes);
  int byHalf = std::min(votes[votes.size() / 2], own);
  int byMost = MostZones ? votes[(votes.size() - 1) / 2] : byHalf;
  return WaitsOnTie && byHalf > byMost ? kNone : byMost;
}

void recount(State& s) {
  int own = s.survivor ? s.survivor : s.wall, wrong = 0, behind = 0, counts = 0;
  std::vector<int> votes, believed;
  for (int i = 0; i < ZONES; i++) {
    const Zone& z = s.zones[i];
    if (Measured && !z.count && !z.origin) continue;
    votes.push_back(vote(s, z, own));
    if (!CitesNote || !z.count || z.origin || (s.unfinalized && !z.stale))
      believed.push_back(votes.back()), wrong += z.wrong;
    behind += z.wrong || timeOf(z) < s.count, counts += z.count > 0;
  }
  int voters = believed.size();
  int byMost = std::min(reached(votes, own), reached(believed, own));
  if (!byMost) return;
  int count = std::min(own, byMost);
  promise("NeverEarly", count <= s.count || (2 * wrong > voters && doTwoClocksGainAlike(s, own)));
  bool mayBeLate = own != s.count || s.wall < s.count || (counts && 2 * behind > voters);
  promise("NotLate", count >= s.count || mayBeLate);
  Confirmed |= count == own, Overruled |= count < own;
  if (UntoldOutage) {
    mayHaveLost(s, std::max(own, byMost) - count);
    for (Zone& z : s.zones) z.untold += z.origin ? std::max(0, timeOf(z) - count) : 0;
  }
  s.count = s.survivor = count, s.lost = 0;
  makeANote(s);
}

void loseAUnit(State& s, bool notesIt) { s.count--, mayHaveLost(s, notesIt); }

void faults(const State& s, Actions<State>& go) {
  auto fault = [&](Label label, auto change) {
    go.fault(label, [&](State& t) {
      t.faults++, change(t);
      promise("NeverEarly", t.count <= s.count);
    });
  };
  for (int by : {-1, 1, 2, 3}) {
    fault({"the shard's wall clocks are moved by %d", by}, [&](State& t) { t.wall += by; });
    for (int z = 0; z < ZONES; z++) {
      fault({"the wall clock of zone %d is moved by %d", z, by},
            [&](State& t) { t.zones[z].wall += by, t.zones[z].wrong = 1; });
      if (s.zones[z].count)
        fault({"the count of zone %d is moved by %d", z, by},
              [&](State& t) { t.zones[z].count += by, t.zones[z].wrong = 1; });
    }
  }
  if (s.lost) return;
  fault({"most machines reboot"}, [](State& t) { t.lost = 1; });
  fault({"every machine reboots"}, [](State& t) { t.lost = 1, t.survivor = kNone; });
  fault({"most machines are stopped unnoticed"}, [](State& t) { loseAUnit(t, UntoldLeap); });
  fault({"most machines sleep, and take that for a unit longer"},
        [](State& t) { t.wall++, t.lost = DoubtsSleep, t.count += !DoubtsSleep; });
  fault({"NTP wrongly adds a unit"}, [](State& t) { t.wall++, t.count += !TakesOutSlew; });
  fault({"NTP rightly takes a unit away"}, [](State& t) { t.count += !SlowerClock; });
  if (SlowerClock)
    fault({"NTP wrongly takes a unit away"}, [](State& t) { t.wall--, loseAUnit(t, UntoldSlew); });
  if (s.unfinalized)
    fault({"it does so while there is no leader"},
          [](State& t) { t.wall--, loseAUnit(t, false), elect(t); });
}

void actions(const State& s, Actions<State>& go) {
  if (s.faults < FAULTS) faults(s, go);
  for (int z = 0; z < ZONES; z++) {
    go.fault({"zone %d gets a new leader", z}, [&](State& t) { t.zones[z].count = kNone; });
    if (!s.lost)
      go.act({"zone %d is told the count", z}, [&](State& t) {
        u8 wall = t.zones[z].wall;
        t.zones[z] = {.count = t.count, .wall = wall, .origin = u8(kZero + t.count - wall)};
      });
    if (FORMAT < 6 && !s.lost && !s.zones[z].origin && (!ToldFirst || s.zones[z].count <= s.count))
      go.fault({"zone %d is measured, and the reply is lost", z},
               [&](State& t) { t.zones[z].origin = kZero + t.count - t.zones[z].wall; });
  }
  if (s.unfinalized) {
    go.fault({"the shard gets a new leader"}, elect);
    go.fault({"the shard is finalized"}, [](State& t) { t.unfinalized = 0, makeANote(t); });
  }
  if (s.lost) {
    go.act({"the shard asks its zones"}, recount);
    go.act({"the operator says how long the outage was"}, [](State& t) { t.lost = 0; });
  } else {
    go.act({"the remaining machine is heard"}, [](State& t) { t.survivor = t.count; });
  }
}

void tidy(State&) {}

bool goal(const State& s) { return !s.lost; }

int main(int count, char** arguments) {
  readArguments(count, arguments);
  needs(ZONES <= 3 && 3 * FAULTS < kZero);
  State first{.unfinalized = FORMAT < 6, .count = kZero, .wall = kZero, .survivor = kZero};
  for (int z = 0; z < ZONES; z++) first.zones[z].wall = kZero;
  Search<State>().run(first);
}
