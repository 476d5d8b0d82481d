# Spare funds cannot be used while their order's exchange is down

A model found it by reading, and the order simulator shows it. It is open.

**How it showed.** A quote's note held more than the quote needed, and its exchange went down. A sale of all that was `available` failed at its deadline.

**Cause.** The desk takes spare funds back by replacing the order's row, and only the row's exchange may open the replacement.

**What was weighed.** To end the order through a gateway would free the funds, but the wallet's upkeep must never end an order. To leave them out of `available` would turn a failure that can be repeated into a refusal that uses the request id up, at each change of an exchange's leader.
A real fix lets a gateway carry a replacement with the same terms, which needs a new input for the table. It has not been tried.

**Test.** `all_that_is_available_can_be_sold_while_another_orders_exchange_is_down` is expected to fail.
