# A survivor's finished move was called unfinished

The first fix for [preparing two moves](two_moves_prepared.md) caused it, and that file has the rest. The script `survivor_called_unmoved` shows it.
