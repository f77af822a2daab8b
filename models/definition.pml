/*
 * Changes of a definition without a rebuild, on one replica. Home raises the definition, and a document may have the fields of every
 * definition before it. The stream carries only the number of a definition. The node learns the layouts from catalogs, which arrive
 * independently and can skip one. The replica may restart with an older catalog, or continue from a peer's commit.
 *
 * NO_GATE          the stream is not held at a definition that the node lacks
 * NO_COMMIT_CHECK  a commit is opened under an older definition
 * NEWEST_LAYOUT    a search uses the node's newest layout, instead of that of its tick
 */
#define MAX_DEFINITION 3

byte home_definition, node_definition, applied_definition;
bool known[MAX_DEFINITION + 1];
bool writer_open = true;

inline receive_catalog() {
    select(received : 0 .. home_definition);
    known[received] = true;
    node_definition = (received > node_definition -> received : node_definition)
}

active proctype run_replica() {
    byte received;
    known[0] = true;
    do
    :: atomic { home_definition < MAX_DEFINITION -> home_definition++ }
    :: atomic { receive_catalog() }
    :: atomic { (writer_open && applied_definition < home_definition
#ifndef NO_GATE
            && applied_definition < node_definition
#endif
            ) -> applied_definition++ }
    :: atomic { writer_open -> assert(node_definition >= applied_definition) } /* It indexes a document. */
    :: atomic { writer_open = false; select(applied_definition : 0 .. home_definition) } /* It copies a commit. */
    :: atomic { /* It restarts. */
        writer_open = false;
        node_definition = 0;
        for (received : 0 .. MAX_DEFINITION) { known[received] = false }
        receive_catalog()
    }
    :: atomic { (!writer_open
#ifndef NO_COMMIT_CHECK
            && applied_definition <= node_definition
#endif
            ) -> writer_open = true }
    :: atomic { known[applied_definition] -> /* It answers a search. */
#ifdef NEWEST_LAYOUT
        received = node_definition;
#else
        received = applied_definition;
#endif
        assert(received == applied_definition)
    }
    od
}
