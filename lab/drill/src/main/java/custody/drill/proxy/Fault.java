package custody.drill.proxy;

/** A cut or an isolation that is in force. */
public interface Fault {
  /** Ends this fault, and no other that overlaps it. Calling it again does nothing. */
  void heal();
}
