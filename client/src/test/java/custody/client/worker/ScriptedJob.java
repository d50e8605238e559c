package custody.client.worker;

import com.google.protobuf.ByteString;

/** Makes a job of a lambda. */
record ScriptedJob(String kind, Script script) implements Job {
  interface Script {
    Step step(ByteString state, long number) throws Exception;
  }

  @Override
  public Step step(ByteString state, long number) throws Exception {
    return script.step(state, number);
  }
}
