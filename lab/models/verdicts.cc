// Z1, Z2 and Z5: one Seal, whose receiver or sender may be restored from a backup and not notice.
//
// The sink has the Seal. A receiver that is restored forgets its verdict, and may give another. A
// sender that is restored forgets the verdict that it heard. Whatever was once sent can arrive at
// any later time, often or never. A receiver that learns of its restore gives no verdict until its
// operator recovers it. Nobody lies, and no key is revoked.
#include "checker.h"

BOUND(RECEIVER_RESTORES, 2);
BOUND(SENDER_RESTORES, 1);
BOUND(ROTATES, 1);  // of the receiver's keys

RULE(AbortIsReplaced);   // Z1: until its Return comes, another verdict takes an Abort's place
RULE(SenderKeepsAbort);  // Z1: only its writer hears that such an Abort is taken
RULE(ReturnIsFinal);     // Z1: nothing replaces an Abort that has its Return
RULE(AdmitIsFinal);      // Z1: or an Admit
RULE(SenderShowsAbort);  // Z2: a sender shows the receiver an Abort that the sink will not take
RULE(RetirementWaits);   // R17: keys are retired only once the sender has brought its copies
RULE(OperatorRecovers);  // Z4: that ends the receiver's silence
RULE(RecoveryTakesOld);  // Z5: meanwhile, the sender's Abort counts under retired keys

CASE(SecondVerdictTaken);
CASE(FirstAbortTakenBack);
CASE(AbortAfterRecovery);

constexpr int kMost = 4;
enum : u8 { kNone, kAdmit, kAbort };
enum : u8 { kSound, kUnaware, kSilent, kRecovered };  // the receiver

struct Verdict {
  u8 type, hasOldKeys;
  u8 hasReturn;  // the sender has written one after it
};

// Verdicts are numbered from 1, and 0 means none.
struct State {
  Verdict verdict[kMost + 1];
  u8 count, atReceiver, atSender, atSink;
  u8 senderDroppedAbort, sinkHasReturn, saidDone, wasOpened, wasReplaced;
  u8 phase, wasRecovered, receiverRestores, senderRestores, rotates;
};

u8 typeAt(const State& s, int i) { return s.verdict[i].type; }

bool takesVerdict(const State& s, int i) {
  if (!s.atSink || s.atSink == i) return true;
  if (typeAt(s, s.atSink) == kAdmit) return !AdmitIsFinal;
  return AbortIsReplaced && !(s.sinkHasReturn && ReturnIsFinal);
}

void open(State& s) {
  promise("OpenedOnce", !s.wasOpened);
  s.wasOpened = 1;
}

void takeVerdict(State& s, int i) {
  if (s.atSink == i) return;
  if (s.atSink) SecondVerdictTaken = s.wasReplaced = 1;
  s.atSink = i, s.sinkHasReturn = 0;
  if (typeAt(s, i) == kAdmit) open(s);
}

void takeReturn(State& s) {
  if (!s.sinkHasReturn) open(s);
  s.sinkHasReturn = 1;
  FirstAbortTakenBack |= s.wasReplaced && s.atSink == 1;
}

void sink(const State& s, int i, Actions<State>& go) {
  Verdict it = s.verdict[i];
  if (takesVerdict(s, i)) {
    auto take = [&](State& t) { takeVerdict(t, i); };
    Label label{"the receiver brings verdict %d", i};
    // The receiver signs what it has again, with its new keys.
    if (s.atReceiver == i) go.act(label, take);
    else if (!it.hasOldKeys) go.fault(label, take);
  }
  if (!it.hasReturn) return;
  bool isSending = s.atSender == i;
  if (s.atSink == i) {
    Label label{"the sender brings the Return after verdict %d", i};
    isSending ? go.act(label, takeReturn) : go.fault(label, takeReturn);
  }
  bool takesOldKeys = typeAt(s, s.atSink) == kAbort || (RecoveryTakesOld && s.phase == kRecovered);
  if (!takesVerdict(s, i) || (it.hasOldKeys && !takesOldKeys)) return;
  go.fault({"the sender brings Abort %d, before its Return is signed", i}, [&](State& t) {
    takeVerdict(t, i);
    t.senderDroppedAbort |= isSending && !SenderKeepsAbort;
  });
  auto both = [&](State& t) { takeVerdict(t, i), takeReturn(t); };
  Label label{"the sender brings Abort %d with its Return", i};
  isSending && !s.senderDroppedAbort ? go.act(label, both) : go.fault(label, both);
}

void sender(const State& s, int i, Actions<State>& go) {
  auto hear = [&](State& t) {
    t.atSender = i, t.verdict[i].hasOldKeys = 0;
    (typeAt(s, i) == kAdmit ? t.saidDone : t.verdict[i].hasReturn) = 1;
  };
  Label label{"the sender hears verdict %d", i};
  // A sender that has caught up takes nothing more under the old keys.
  if (s.atReceiver == i) go.act(label, hear);
  else if (!s.verdict[i].hasOldKeys) go.fault(label, hear);
}

void receiver(const State& s, Actions<State>& go) {
  auto give = [](u8 type) {
    return [type](State& t) {
      needs(t.count < kMost);
      t.verdict[t.atReceiver = ++t.count].type = type;
      AbortAfterRecovery |= type == kAbort && t.phase == kRecovered;
    };
  };
  go.fault({"the receiver admits"}, give(kAdmit));
  Label label{"the receiver aborts"};
  s.atSender ? go.fault(label, give(kAbort)) : go.act(label, give(kAbort));
}

void retireKeys(State& s) {
  for (int i = 1; i <= s.count; i++) s.verdict[i].hasOldKeys = 1;
}

bool senderOwes(const State& s) { return s.verdict[s.atSender].hasReturn && !s.sinkHasReturn; }

bool owesOldCopy(const State& s) { return senderOwes(s) && s.verdict[s.atSender].hasOldKeys; }

void restore(const State& s, Actions<State>& go) {
  if (s.phase == kUnaware) {
    auto notice = [](State& t) { t.phase = kSilent; };
    Label label{"the receiver learns of its restore"};
    SenderShowsAbort && owesOldCopy(s) ? go.act(label, notice) : go.fault(label, notice);
  }
  if (s.phase == kSilent && OperatorRecovers)
    go.act({"its operator recovers it"},
           [](State& t) { t.phase = kRecovered, t.wasRecovered = 1, retireKeys(t); });
}

void actions(const State& s, Actions<State>& go) {
  if (!s.atReceiver && s.phase != kSilent) receiver(s, go);
  restore(s, go);
  for (int i = 1; i <= s.count; i++) {
    sink(s, i, go);
    if (!s.atSender) sender(s, i, go);
  }
  if (s.atReceiver && s.receiverRestores < RECEIVER_RESTORES)
    go.fault({"the receiver is restored"},
             [](State& t) { t.receiverRestores++, t.atReceiver = 0, t.phase = kUnaware; });
  if (s.atSender && s.senderRestores < SENDER_RESTORES)
    go.fault({"the sender is restored"},
             [](State& t) { t.senderRestores++, t.atSender = t.senderDroppedAbort = 0; });
  if (s.rotates < ROTATES && !(RetirementWaits && senderOwes(s)))
    go.fault({"the sink retires the receiver's keys"},
             [](State& t) { t.rotates++, retireKeys(t); });
}

void tidy(State& s) {
  promise("CopiesCount", !owesOldCopy(s) || s.wasRecovered);
  promise("NeverBoth", !(s.saidDone && s.sinkHasReturn) || (s.senderRestores && s.receiverRestores));
}

// The job runs where the sink says. It may stay stopped if its sender was restored, or if the
// receiver has lost an Admit that the sink or the sender has acted on.
bool goal(const State& s) {
  if (s.senderRestores) return true;
  for (int i : {s.atSink, s.atSender})
    if (typeAt(s, i) == kAdmit && s.atReceiver != i) return true;
  return typeAt(s, s.atSink) == kAdmit || s.sinkHasReturn;
}

int main(int count, char** arguments) {
  readArguments(count, arguments);
  Search<State>().run(State{});
}
