# Preparing the move of every member began the chain again

It has the same cause and fix as [preparing two moves](two_moves_prepared.md). The script `all_moves_prepared` shows it.
