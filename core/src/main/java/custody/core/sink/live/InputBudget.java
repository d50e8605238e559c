package custody.core.sink.live;

import custody.api.StepInput;

/** Bounds the inputs in one reply. A worker asks again for those that it does not get. */
final class InputBudget {
  private long leftBytes = 2 << 20;

  boolean hasRoom() {
    return leftBytes > 0;
  }

  StepInput spend(StepInput input) {
    leftBytes -= input.getSerializedSize();
    return input;
  }
}
