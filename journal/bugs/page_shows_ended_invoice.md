# The page showed a paid or expired invoice as payable

A model found it in Chromium, in 0.5.0.

**How it showed.** The Pay dialog said "You pay 3 USDC" five minutes after the invoice had expired. It listed 0.0032 FEE, and the payer was charged 0.004. The payee's page still said to send an invoice that had been paid.

**Cause.** `/invoice/read` read only the file, and the payee's notice was a fixed text.

**Fix.** `/invoice/read` also gives the payer's `fee`, and asks the operator whether the invoice is `payable`. If it cannot find out, the page says so. The payee's notice follows the history and the list of open invoices.

**Cost.** The call can take five seconds, and the operator learns that someone has looked at the invoice.

**Test.** "an invoice that has been paid is not shown as payable" in `web/tests/trading.test.js`, and the tests before and after it.
