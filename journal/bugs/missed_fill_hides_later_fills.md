# One missed fill hid all later fills of its order

A model found it, by tracing why the death of an exchange's leader at 20,000 trades a second left thousands of fills untold.

**How it showed.** One push was lost, and the gateway took a second to answer. The feed then lacked 111 of 159 fills after 25 s, and called the quote `open`.

**Cause.** The desk threw away each push whose note it lacked, and each answer that took over 0.75 s. It asked again meanwhile, so its questions grew with the delay. After three tries it forgot that fills were missing.

**Fix.** It keeps up to 8,192 such pushes, and follows each when its note turns up. A look-up stays until it is answered, and an order does not ask while one about its note is out. The order is `unknown` until it has caught up.
A break drops the kept pushes, as the log may have lost them.

**Tests.** `a_missed_fill_hides_later_ones_for_one_look_up_and_the_order_is_unknown_meanwhile`, with look-ups of 0.4 to 2.5 s, and `missed_fill_hides_later_fills.py`.
A model that tested the fix saw that the script did not always lose its fill, so it now keeps the dead leader's packets away for 5 s longer.
The run at 20,000 trades a second on separate machines has not been repeated.

**Cost.** Up to about 5 MB for a desk that is behind. While no gateway answers, a desk with an open look-up says that it is not up to date, where it used to give up.
