# `--without` let a move cost a group its majority

The first fix for [preparing two moves](two_moves_prepared.md) caused it, and that file has the rest. The script `without_stops_healthy_member` shows it.
