// The token and the console name come from the URL fragment, which browsers do not send to a
// server. They are kept until the tab closes.

/**
 * crypto.randomUUID exists only in secure contexts.
 * @param {number} byteCount
 */
export function generateHexString(byteCount) {
  const bytes = crypto.getRandomValues(new Uint8Array(byteCount));
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** Also removes the fragment from the address bar. */
export function loadIdentity() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  history.replaceState(null, "", location.pathname);
  /** @param {string} key @param {string} defaultValue */
  const loadValue = (key, defaultValue) => {
    const value = parameters.get(key) ?? sessionStorage.getItem(key) ?? defaultValue;
    sessionStorage.setItem(key, value);
    return value;
  };
  return {
    token: loadValue("token", ""),
    consoleName: loadValue("console", `web-${generateHexString(3)}`),
  };
}

/** @param {string} token */
export function reloadWithToken(token) {
  sessionStorage.setItem("token", token.trim());
  location.reload();
}
