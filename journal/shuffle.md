# One exchange by key, to all nodes
