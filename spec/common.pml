/* Definitions shared by the models. */

/* A property is a variable that is always 0 and takes no space in the state. Its only use is to
 * put a name in Spin's error message, which `check` compares with the expected one. */
#define PROPERTY hidden byte
#define CHECK(property, condition) assert(property || (condition))

#define IMPLIES(premise, conclusion) (!(premise) || (conclusion))
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define MIN(left, right) ((left) < (right) -> (left) : (right))
#define BIT(index) (1 << (index))

/* The skip is needed because Spin rejects a loop exit that jumps into a d_step. */
#define CHOOSE(variable, low, high) select (variable : low .. high); skip

/* -DVARIANT=NAME selects one of the names that the model declares in its mtype. */
#ifndef VARIANT
#define VARIANT 0
#endif
#define IS(name) (VARIANT == name)
