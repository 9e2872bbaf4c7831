# Full size, on the final design

The questions: do all six scenarios meet their targets on a fresh seed, with windows that include the present, and how fast is the best peer at this size?
