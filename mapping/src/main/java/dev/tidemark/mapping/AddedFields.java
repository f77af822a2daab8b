package dev.tidemark.mapping;

import dev.tidemark.core.ApiException;
import dev.tidemark.core.Wildcards;
import dev.tidemark.mapping.ObjectMapping.Dynamic;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The fields of {@code newer} whose values a search under {@code served} misses. */
public record AddedFields(Schema served, Schema newer) {
    /** Returns whether {@code served} treats the added field {@code name} as absent because {@code dynamic: strict} forbids it. */
    public boolean isForbiddenAddition(String name) {
        return !name.contains("*") && served.findDynamic(name) == Dynamic.STRICT && !isAbsentInNewer(name);
    }

    /** Returns a test of whether a field name or pattern may select an added field, or a field in which {@code newer} indexes more values. */
    public Predicate<String> createNameTest() {
        Set<String> incompleteNames = listIncompleteFields();
        return name -> {
            if (name.contains("*")) {
                return newer.maySelectUnmappedField(name, Dynamic.TRUE)
                        || incompleteNames.stream().anyMatch(Wildcards.compilePattern(name)::matchesText);
            }
            return incompleteNames.contains(name) || (served.findMapping(name) == null && !isAbsentInNewer(name));
        };
    }

    private boolean isAbsentInNewer(String name) {
        try {
            return newer.findMapping(name) == null && newer.resolveField(name) == null;
        } catch (ApiException _) {
            // The field is dynamic or nested, so a document may have it.
            return false;
        }
    }

    private Set<String> listIncompleteFields() {
        Set<String> names = new HashSet<>();
        for (FieldMapping field : newer.getFields()) {
            Set<String> receiverNames = collectNames(field.copyTargets);
            if (served.findMapping(field.getName()) instanceof FieldMapping servedField
                    && served.readsPath(field.getName())) {
                receiverNames.removeAll(collectNames(servedField.copyTargets));
                if (!MappingChanges.isSearchable(served, servedField)
                        || !servedField.getTypeName().equals(field.getTypeName())
                        || servedField.findNarrowedParameter(field) != null) {
                    receiverNames.add(field.getName());
                }
            } else {
                receiverNames.add(field.getName());
            }
            names.addAll(receiverNames);
        }
        // An unchanged template also copies more values once an object becomes dynamic.
        DynamicTemplates templates = newer.findCopyingTemplates();
        if (templates != null) {
            templates.listTargetGroups().forEach(targets -> names.addAll(collectNames(targets)));
        }
        return names;
    }

    private static Set<String> collectNames(List<FieldMapping> fields) {
        return fields.stream().map(FieldMapping::getName).collect(Collectors.toCollection(HashSet::new));
    }
}
