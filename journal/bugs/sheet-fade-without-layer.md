# Not a bug: a sheet's fade without a layer fades layer 0

**Found by** an independent model tester of the operator's tools. A sheet played only on layer 2, and its `fade` with an empty Layer cell changed nothing visible.

**Why it stays.** Layer 0 is the documented default, and another list or a console may play there. Unlike a [stop without a layer](sheet-stop-without-layer.md),
the cell has no second meaning that the import could choose.
