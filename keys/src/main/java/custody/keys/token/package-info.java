/**
 * Ed25519 keys in a PKCS#11 token, as a JDK security provider. The JDK's own SunPKCS11 has no
 * EdDSA.
 */
@NullMarked
package custody.keys.token;

import org.jspecify.annotations.NullMarked;
