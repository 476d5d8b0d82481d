# Tests went on before their set-up had taken effect

CI found these. The first two failed on a commit that had passed twice.

**A pause that had not begun.** `repeating_a_call_that_timed_out_leaves_a_newer_quote_and_says_what_happened` got an answer from an exchange that it had just paused.
`kill` returns before the process stops. On a loaded machine, the slowest of 300 pauses took 12 ms to stop every thread, which is time enough to answer a setting.
With a pause that had taken effect, six calls of six timed out. The Rust harness and the scripts' library now wait until no thread can run, after `STOP` and after `KILL`.

**A sale that had not filled.** `one_round_is_enough_for_a_maker_whose_quotes_were_filled_unseen` counted five fills and got three.
With six copies on two cores, two runs had a sale that was `done` and still open. The maker's row was open too, and the prover had just taken a minute for a second's work.
So the sale was probably waiting for room at the provers, as it should. The test now waits for each fill that it builds on.
The daemon must also have heard of a fill before it quotes again, or that fill could use up one of the new setting's two.

**A client that read too soon.** `a_client_that_reads_no_answers_is_cut_off` sent 10 MB and then read. By inference, most of that still lay in the stream's window, so the answers never piled up.
It now sends enough more to fill the window.
That was not all, as it failed once more. In 3 of 16 runs the exchange cut the client off while it was still sending. By inference, the client's library can then report a plain end of the stream, which the test took for no cut.
The client now keeps its side open, so that any end is the exchange's doing.
