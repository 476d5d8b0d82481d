// Carries the API's calls to the wallet that serves the page, with the token that opens it.

import { useCarrier } from "./api.js";

// A cookie would go to every port of this machine, and with other sites' requests. The token comes
// in the address's fragment, which no request carries, and stays with this tab.
function takeToken() {
  const given = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!given) return false;
  sessionStorage.setItem("token", given);
  history.replaceState(null, "", location.pathname);
  return true;
}
takeToken();
addEventListener("hashchange", () => takeToken() && location.reload());
const token = sessionStorage.getItem("token") ?? "none";
const hexToken = token.replace(/./g, (character) => character.charCodeAt(0).toString(16));

useCarrier({
  async request(target, { headers: given, body, signal }) {
    // The browser keeps its connections, and the end of a bot's feed would otherwise shut them out.
    const headers = { ...given, Authorization: `Bearer ${token}`, "Veil-Session": "none" };
    const response = await fetch(target, { method: body ? "POST" : "GET", headers, body, signal });
    const time = response.headers.get("Veil-Time") ?? undefined;
    return { status: response.status, text: await response.text(), time };
  },

  // All tabs share six connections, and readings that hang must leave some for a cancel.
  inTurn: async (part, read) => navigator.locks.request(`read ${part}`, read),

  openFeed(target, hear, onEnd) {
    // A browser can add no header to a WebSocket but its list of protocols, which cannot have every character.
    const socket = new WebSocket(`ws://${location.host}${target}`, ["bearer-hex", hexToken]);
    socket.onmessage = ({ data }) => hear(data);
    socket.onclose = onEnd;
    return {
      get isOpen() {
        return socket.readyState !== WebSocket.CLOSED;
      },
      close: () => socket.close(),
    };
  },
});
