# The main job on 35 billion rows

## Questions for a run on 80 machines

One machine holds either 640 small nodes or about 24 of full size, so it cannot show both the depth of the mesh and the largest fragment.

1. Does every shape of scenario 1 answer exactly and without a refusal on 640 one-core nodes, marginals included?
2. Which phase sets each class's time, and how far is it from the limit?
3. Do the bypasses and the measured delays of links hold with 1,100 real links, a third of them slow or lossy?
