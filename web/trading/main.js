// The trading page, as `veil wallet app` serves it. docs/app.md says what it promises.

import "./http.js";
import "./page.js";
