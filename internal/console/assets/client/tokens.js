const formatHex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
/** Returns a new unrestricted token, which opens an account once a relay has its hash. */
export function generateToken() {
    return `hm_owner_${formatHex(crypto.getRandomValues(new Uint8Array(16)))}`;
}
/** Returns the SHA-256 digest of token, or undefined on a page that is not a secure context, where browsers have no hashes. */
export async function hashToken(token) {
    const digest = await crypto.subtle?.digest("SHA-256", new TextEncoder().encode(token));
    return digest && formatHex(new Uint8Array(digest));
}
