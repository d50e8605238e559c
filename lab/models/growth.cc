// R11: whom a survey waits for, if every log that it hears may be from before the group grew.
// suspension.cc has the rounds, the terms and the elections.
//
// The site's description changes first. The group then adds and removes one voter at a time, and a
// removed replica may be emptied. At last a minority of the disks is rolled back, and any replica
// makes a survey. It must hear of the newest entry, or it could help to elect a leader without it.
#include "checker.h"

BOUND(REPLICAS, 5);  // the numbers that there are
BOUND(ENTRIES, 4);
BOUND(DESCRIPTIONS, 2);

RULE(AwaitsNewcomers);  // it waits for listed replicas whose numbers are higher than any in the log
RULE(OnlyIfForgotten);  // but only if a majority of the old voters could have forgotten them
RULE(LargestGroup);     // a minority of the old voters and the newcomers together may have
RULE(CountsEmptied);    // and so may each replica that is no longer listed
RULE(OnlyEmptied);      // unless it answers with its data
RULE(CountsItself);     // the replica that makes the survey may be such a one

CASE(SavedByNewcomer);

constexpr int kMostReplicas = 7, kMostEntries = 7;

// Sets of replicas are bit masks. Logs never differ but in length, and an empty one has length 0.
struct State {
  u8 listed, descriptions;
  u8 last;                      // the length of the committed log
  u8 voters[kMostEntries + 1];  // by a log's length
  u8 log[kMostReplicas];
  u8 rolledBack;
};

int size(unsigned set) { return std::popcount(set); }

bool hasMost(unsigned set, unsigned of) { return 2 * size(set & of) > size(of); }

// Every number that a log of this length has used.
unsigned used(const State& s, int length) {
  return (1 << std::bit_width(*std::max_element(s.voters, s.voters + length + 1))) - 1;
}

unsigned newcomers(const State& s, int self, int longest) {
  unsigned voters = s.voters[longest], fresh = s.listed & ~used(s, longest);
  int forgetful = (size(LargestGroup ? voters | fresh : s.listed) - 1) / 2;
  for (int r = 0; r < REPLICAS; r++)
    forgetful += CountsEmptied && (voters & ~s.listed) >> r & 1 && (!s.log[r] || !OnlyEmptied) &&
                 (r != self || CountsItself);
  return AwaitsNewcomers && (2 * forgetful > size(voters) || !OnlyIfForgotten) ? fresh : 0;
}

int longestOf(const State& s, unsigned who) {
  int longest = 0;
  for (int r = 0; r < REPLICAS; r++)
    if (who >> r & 1) longest = std::max<int>(longest, s.log[r]);
  return longest;
}

// Any longer log may be the next that it hears. It ends once nobody whom it awaits has one.
void survey(const State& s, int self, int longest) {
  unsigned voters = s.voters[longest], fresh = newcomers(s, self, longest);
  for (int r = 0; r < REPLICAS; r++)
    if ((voters | fresh) >> r & 1 && s.log[r] > longest) survey(s, self, s.log[r]);
  if (longestOf(s, voters) > longest) return;
  SavedByNewcomer |= longestOf(s, fresh) > longest;
  // A newcomer that is no longer listed looks like one that was withdrawn before it joined.
  bool isHidden = used(s, s.last) & ~used(s, longest) & ~s.listed;
  promise("CommitsSurvive", longest == s.last || longestOf(s, fresh) > longest || isHidden);
  promise("NoWaitForOne", longest < s.last || size(fresh) != 1);
}

void commit(const State& s, Actions<State>& go, unsigned voters) {
  unsigned before = s.voters[s.last];
  for (unsigned who = 1; who < 1u << REPLICAS; who++)
    // A newcomer first catches up as a learner, by an entry that most of the old voters store.
    if ((who & ~before) == (voters & ~before) && hasMost(who, before) && hasMost(who, voters))
      go.act({"set %d stores that the voters are set %d", int(who), int(voters)}, [&](State& t) {
        t.voters[++t.last] = voters;
        for (int r = 0; r < REPLICAS; r++)
          if (who >> r & 1) t.log[r] = t.last;
      });
}

void change(const State& s, Actions<State>& go) {
  unsigned voters = s.voters[s.last], joining = s.listed & ~voters;
  if (joining) return commit(s, go, voters | (joining & -joining));
  for (int r = 0; r < REPLICAS; r++)
    if ((voters & ~s.listed) >> r & 1) commit(s, go, voters ^ 1 << r);
  if (voters != s.listed || s.descriptions == DESCRIPTIONS) return;
  for (unsigned listed = 1; listed < 1u << REPLICAS; listed++)
    if ((size(listed) == 3 || size(listed) == 5) && !(listed & used(s, s.last) & ~voters))
      go.act({"the description lists set %d", int(listed)},
             [&](State& t) { t.listed = listed, t.descriptions++; });
}

void actions(const State& s, Actions<State>& go) {
  unsigned voters = s.voters[s.last];
  if (!s.rolledBack && s.last <= ENTRIES) change(s, go);
  for (int r = 0; r < REPLICAS; r++) {
    if (!(voters >> r & 1)) go.act({"replica %d is emptied", r}, [&](State& t) { t.log[r] = 0; });
    // A removed replica that is put back from a backup counts towards the minority.
    if (2 * size(s.rolledBack | 1 << r) < size(voters))
      for (int length = 1; length < s.log[r]; length++)
        go.fault({"replica %d is rolled back to %d entries", r, length},
                 [&](State& t) { t.log[r] = length, t.rolledBack |= 1 << r; });
    // An empty replica begins with the founders.
    if (int length = std::max<int>(s.log[r], 1); s.voters[length] >> r & 1)
      go.act({"replica %d makes a survey", r}, [&](State& t) { survey(t, r, length); });
  }
}

void tidy(State&) {}

bool goal(const State&) { return true; }

int main(int count, char** arguments) {
  readArguments(count, arguments);
  needs(REPLICAS <= kMostReplicas && ENTRIES < kMostEntries);
  Search<State>().run({.listed = 7, .last = 1, .voters = {0, 7}, .log = {1, 1, 1}});
}
