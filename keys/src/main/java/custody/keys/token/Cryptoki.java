package custody.keys.token;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.security.ProviderException;
import java.util.Collections;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;

/** A PKCS#11 library. On 64-bit Unix every argument and result of its functions is one word. */
@SuppressWarnings("restricted")
final class Cryptoki {
  /** Each with its place in CK_FUNCTION_LIST. */
  enum Function {
    INITIALIZE(0),
    FINALIZE(1),
    GET_SLOT_LIST(4),
    GET_TOKEN_INFO(6),
    OPEN_SESSION(12),
    CLOSE_SESSION(13),
    LOGIN(18),
    GET_ATTRIBUTE_VALUE(24),
    FIND_OBJECTS_INIT(26),
    FIND_OBJECTS(27),
    FIND_OBJECTS_FINAL(28),
    SIGN_INIT(42),
    SIGN(43);

    private final int place;

    Function(int place) {
      this.place = place;
    }
  }

  private static final int FUNCTIONS = 68;
  private static final long CKF_OS_LOCKING_OK = 2;
  private static final long CKR_CRYPTOKI_ALREADY_INITIALIZED = 0x191;
  private static final Map<Path, Cryptoki> LOADED = new ConcurrentHashMap<>();
  private static final Map<Integer, MethodHandle> BY_ARITY = new ConcurrentHashMap<>();

  private final MemorySegment functions;
  private final ReadWriteLock inUse = new ReentrantReadWriteLock();
  private long restarts;

  private Cryptoki(Path module) {
    try (var arena = Arena.ofConfined()) {
      var list = arena.allocate(ADDRESS);
      var lookup = SymbolLookup.libraryLookup(module, Arena.global());
      var _ = invoke(lookup.findOrThrow("C_GetFunctionList"), list.address());
      // The list starts with a version, padded to a word.
      functions = list.get(ADDRESS, 0).reinterpret((1 + FUNCTIONS) * ADDRESS.byteSize());
      initialize();
    } catch (IllegalArgumentException | NoSuchElementException e) {
      throw new ProviderException(module + " is not a PKCS#11 library: check module-path", e);
    }
  }

  /** One object for each library. */
  static Cryptoki load(Path module) {
    return LOADED.computeIfAbsent(module, Cryptoki::new);
  }

  /** Runs calls of the library, beside any others. No restart happens meanwhile. */
  <T> T use(Supplier<T> calls) {
    inUse.readLock().lock();
    try {
      return calls.get();
    } finally {
      inUse.readLock().unlock();
    }
  }

  /**
   * Ends every session, since some libraries look for their tokens only when they are initialized.
   * PKCS#11 forbids that during a call, and a call may hang, so a busy library is left as it is.
   */
  void restartIfIdle() {
    if (inUse.writeLock().tryLock()) {
      try {
        restarts++;
        var _ = attempt(Function.FINALIZE, 0);
        initialize();
      } finally {
        inUse.writeLock().unlock();
      }
    }
  }

  /** A handle from before a restart may since have been given to something else. */
  long restarts() {
    return restarts;
  }

  private void initialize() {
    try (var arena = Arena.ofConfined()) {
      var arguments = arena.allocateFrom(JAVA_LONG, 0, 0, 0, 0, CKF_OS_LOCKING_OK, 0);
      long result = attempt(Function.INITIALIZE, arguments.address());
      if (result != 0 && result != CKR_CRYPTOKI_ALREADY_INITIALIZED) {
        throw failure(Function.INITIALIZE, result);
      }
    }
  }

  void call(Function function, long... arguments) {
    long result = attempt(function, arguments);
    if (result != 0) {
      throw failure(function, result);
    }
  }

  long attempt(Function function, long... arguments) {
    return invoke(functions.getAtIndex(ADDRESS, 1 + function.place), arguments);
  }

  static ProviderException failure(Function function, long result) {
    return new ProviderException(
        "the token failed %s with PKCS#11 error 0x%x".formatted(function, result));
  }

  private static long invoke(MemorySegment function, long... arguments) {
    try {
      return (long)
          BY_ARITY
              .computeIfAbsent(arguments.length, Cryptoki::link)
              .invokeExact(function, arguments);
    } catch (Throwable e) {
      throw new AssertionError("a C function throws nothing", e);
    }
  }

  private static MethodHandle link(int arity) {
    var words = Collections.nCopies(arity, JAVA_LONG).toArray(MemoryLayout[]::new);
    return Linker.nativeLinker()
        .downcallHandle(FunctionDescriptor.of(JAVA_LONG, words))
        .asSpreader(long[].class, arity);
  }
}
