// R14: the true data that is put back on a halted shard is never replaced by the false.
//
// Every replica has applied the halt, so its log is condemned. The operator puts the true data back
// on a majority, one replica at a time, and may forget the rest or be unable to reach them. At
// worst a false log is always ahead of a true one, and a false leader is paused, so never deposed.
// restart.pml has the floors in full.
#include "checker.h"

// Of a replica with true data, towards one that is condemned.
RULE(NoFloor);    // it takes no floor while it has that one's standing, and names it
RULE(NoVotes);    // it neither gives it a vote nor counts its vote
RULE(NoEntries);  // and takes neither entries nor a floor from it as a leader

CASE(HaltedShardElects);
CASE(VouchedPastOneThatIsAway);

constexpr int N = 3;
enum : u8 { kBlank, kTrue, kCondemned };  // in the order of their logs
enum : u8 { kNone, kReached, kFalse };    // floors

struct Replica {
  u8 data, up, floor, leads;
  u8 answered, named;  // a bit for each replica
  u8 heardFalse;
};

struct State {
  Replica replica[N];
  u8 putBack;
};

int majority() { return N / 2 + 1; }

bool estranged(const Replica& a, const Replica& b) { return a.data * b.data == kTrue * kCondemned; }

void takeFloor(Replica& it, bool isFalse) {
  it = {.data = it.data, .up = 1, .floor = isFalse && it.data != kCondemned ? kFalse : kReached};
}

void survey(const State& s, int i, Actions<State>& go) {
  const Replica& it = s.replica[i];
  for (int j = 0; j < N; j++) {
    const Replica& other = s.replica[j];
    if (j == i || !other.up) continue;
    go.act({"%d hears the standing of %d", i, j}, [&](State& t) {
      Replica& self = t.replica[i];
      if (NoFloor && it.data == kTrue && other.data == kCondemned) {
        self.named |= 1 << j;
        return;
      }
      self.named &= ~(1 << j);
      self.answered |= 1 << j;
      self.heardFalse |= other.data == kCondemned;
      if (std::popcount(self.answered) == N - 1) takeFloor(self, self.heardFalse);
    });
    if (other.leads && !it.named && !(NoEntries && it.data == kTrue && other.data == kCondemned))
      go.act({"%d takes a floor from the leader %d", i, j},
             [&](State& t) { takeFloor(t.replica[i], other.data == kCondemned); });
  }
  if (it.data == kTrue && !it.named && s.putBack == majority())
    go.fault({"the operator vouches for %d", i},
             [&](State& t) { takeFloor(t.replica[i], it.heardFalse); });
}

void campaign(const State& s, int i, Actions<State>& go) {
  const Replica& it = s.replica[i];
  int votes = 0;
  for (int j = 0; j < N; j++) {
    const Replica& voter = s.replica[j];
    votes += voter.floor && it.data >= voter.data && !(NoVotes && estranged(it, voter)) &&
             (voter.floor != kFalse || it.data == kCondemned);
  }
  if (votes < majority()) return;
  go.act({"%d is elected", i}, [&](State& t) {
    for (Replica& other : t.replica) other.leads &= other.data != it.data;
    t.replica[i].leads = 1;
    promise("HaltStaysOut", it.data == kTrue || s.putBack < majority());
    HaltedShardElects |= it.data == kCondemned;
    VouchedPastOneThatIsAway |= it.data == kTrue && s.replica[N - 1].data == kCondemned;
  });
}

void lead(const State& s, int i, Actions<State>& go) {
  const Replica& it = s.replica[i];
  for (int j = 0; j < N; j++) {
    const Replica& follower = s.replica[j];
    if (follower.floor && follower.data < it.data && !(NoEntries && estranged(it, follower)))
      go.act({"%d takes the log of %d", j, i}, [&](State& t) {
        promise("TrueDataKept", follower.data != kTrue);
        t.replica[j].data = it.data, t.replica[j].floor = kReached;
      });
  }
}

void actions(const State& s, Actions<State>& go) {
  if (s.putBack < majority())
    go.act({"the true data is put back on %d", s.putBack},
           [](State& t) { t.replica[t.putBack++] = {.data = kTrue}; });
  u8 named = 0;
  for (const Replica& it : s.replica) named |= it.named;
  for (int i = 0; i < N; i++) {
    const Replica& it = s.replica[i];
    if (i >= majority() && it.data == kCondemned) {
      auto empty = [&](State& t) { t.replica[i] = {}; };
      named >> i & 1 ? go.act({"%d is emptied", i}, empty) : go.fault({"%d is emptied", i}, empty);
    }
    if (!it.up) {
      go.act({"%d starts", i}, [&](State& t) { t.replica[i].up = 1; });
      continue;
    }
    go.fault({"%d stops", i}, [&](State& t) { t.replica[i] = {.data = it.data}; });
    if (it.floor == kFalse)
      go.act({"%d asks again", i}, [&](State& t) { t.replica[i].floor = kNone; });
    if (it.floor == kNone) survey(s, i, go);
    if (it.floor == kReached && it.data != kBlank && !it.leads) campaign(s, i, go);
    if (it.leads) lead(s, i, go);
  }
}

void tidy(State&) {}

// The operator empties only those replicas that `status` names.
bool goal(const State& s) {
  return std::ranges::any_of(s.replica, [](auto& it) { return it.leads && it.data == kTrue; });
}

int main(int count, char** arguments) {
  readArguments(count, arguments);
  State first{};
  for (int i = 0; i < N; i++) first.replica[i] = {.data = kCondemned, .up = 1, .floor = kReached};
  Search<State>().run(first);
}
